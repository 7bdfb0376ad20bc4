# commits/commit-trips-over-a-trim

**Found by.** An independent check of transactions under rivals and faults.

**Showed.** A `COMMIT` failed with XX001 after the ledger had trimmed expired rows of its table.

**Cause.** Validation took the trim for a rival's `DELETE`, and decoded its empty fragment.

**Fix.** It passes over trims, whose rows had ceased to count before.

**Test.** `corrections::a_trim_of_expired_rows_is_no_rival` in `queries`.

**Cost.** None.
