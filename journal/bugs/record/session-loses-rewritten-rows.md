# record/session-loses-rewritten-rows

**Found by.** A lead of an independent check of queries, which was then run.

**Showed.** A session counted 2 rows. An `UPDATE`, or an `ALTER` that rewrites rows, saved them in another partition, which died. The session's partial count was 0.

**Cause.** A session was held only to the batches that it had covered, and the rows now lay in a later one.

**Fix.** A missing partition also bars a partial answer if it gained a batch between the session's snapshot and the table's last removal.

**Test.** The case, and `a_session_keeps_the_rows_that_were_saved_anew_elsewhere` in the node's `queries`.

**Cost.** The ledger forgets which removals came with batches, so an unrelated one has the same effect. That matters only where the partition had no batch of the table that the session had covered.
