# txn/undrop-wrong-table

**Showed.** `DROP TABLE t; UNDROP TABLE t` in one transaction brought back an earlier table of that name.

**Cause.** Drops were ordered by their snapshots, which tie within one entry of the log, and for a drop that is not committed.

**Fix.** Each drop gets a number above all others.

**Test.** `postgres::transactions::undrop_brings_back_the_table_that_was_dropped_last` in `end_to_end`.

**Cost.** `History::drop_number` is new in the ledger's format 4.
