# keys/duplicate-hides-unsaved-rows

**Showed.** An independent check of keyed tables sent a batch again after its table's retention had been made longer. The reply confirmed 10 rows, of which the table had 3.

**Cause.** A duplicate's `expired_rows` came from today's retention, not from what was saved.

**Fix.** It also counts the rows that no saved part has, and that are older than all the others. They are not saved now, since under a new snapshot they could supersede a correction.

**Test.** The case, and `load::altered::rows_that_a_keyed_table_has_left_out_are_counted_and_still_belong_to_their_file` in `end_to_end`.

**Cost.** A duplicate in a table with a time in its key takes one more look at the ledger. After a restore, a batch's oldest rows count as expired if they had been deleted.
