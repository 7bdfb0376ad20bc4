# store/old-disk-flush-revives-rows

**Showed.** A worker on an old folder began a flush before it heard the ledger, and then counted 20,010 rows where the others counted 10.

**Cause.** The folder was declared clean while that flush ran. Its segment was installed unchecked, and the new mark vouched for it.

**Fix.** A new segment, flushed or shipped, carries the `clean` under which it was planned. It gets no name if that has changed, and is set aside if it changes between the rename and its use.

**Test.** `erasure::a_flush_that_an_old_folder_began_before_it_heard_the_ledger_does_not_count`, in the store's suite.

**Cost.** None.
