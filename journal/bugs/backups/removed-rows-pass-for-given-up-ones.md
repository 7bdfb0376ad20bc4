# backups/removed-rows-pass-for-given-up-ones

**Showed.** An independent check of operations found it. A keyed table had a loss and a filled column. After a restore, the replay of another batch, which had been trimmed or retracted, got a 409 that advised sending its rows under another identity (P4, P31, P54).

**Cause.** A restored part lists only its remaining rows, so the others look lacking. The node tested whether those still fit the table before anything had asked whether they were lost.

**Fix.** Rows that do not fit are refused only if the batch counts and may have lost a part.

**Test.** The case, and `removed_rows_do_not_pass_for_given_up_ones_after_a_restore` in `end_to_end`.

**Cost.** A worker asks a gateway, by a message of version 11. Until `finalize` it still gives the 409.
