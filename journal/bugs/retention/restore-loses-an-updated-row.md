# retention/restore-loses-an-updated-row

**Found by** an independent check of the fix that lets a rewritten row keep its expiry. No release had it.

**Showed.** A row that lived on with its batch was updated, backed up and restored, and was gone.

**Cause.** A backup kept a batch's last time only if the batch had lost rows. That of a rewritten batch may be later than any of its rows'.

**Fix.** It is kept whenever it differs from theirs.

**Test.** `an_updated_row_lasts_as_long_as_its_first_batch_through_any_number_of_restores`.

**Cost.** None.
