# tools/restore-then-insert

**Showed.** After a table was restored into its own cluster, the next `INSERT` took the identity of a restored batch (also txn/insert-reuses-restored-identity).

**Cause.** A gateway used one producer name for all tables, counted from 1 in each, and nobody looked the identities of staged batches up.

**Fix.** Each table has a name of its own. Before a commit the gateway looks each identity up, and stages a batch again under a fresh name if it is taken or cannot be judged. The ledger refuses a staged batch whose identity has a record.

**Test.** `removals::an_insert_takes_no_identity_that_is_taken`, in the suite `queries` of `node`.

**Cost.** Two look-ups in the index for each staged batch.
