# txn/commit-meets-a-purge

**Showed.** A transaction had inserted into a table, which another session then purged. Its `COMMIT` failed with 42P01, "table 2 has been dropped", where 40001 is documented, so a client would not have tried again. Nothing was changed.

**Cause.** The commit stages its last rows before the ledger judges its steps, and passed on the error of that.

**Fix.** A table that is gone when the commit stages its rows is a serialization failure.

**Test.** `removals::an_insert_meets_a_purge_as_a_rival`, in the suite `queries` of `node`.

**Cost.** None.

**Attack.** An independent check only read it: the error comes before the commit is sent, or after the ledger has refused it, so to try again is safe.
