# query/side-of-another-transaction

The same cause: txn/own-rows-leak.

**Showed.** A join in one transaction showed a row that another had inserted and rolled back, and lacked its own.

**Cause.** The gateway kept small sides by a digest of their plan, which leaves out rows in memory, and did so even for statements that may use no cache.

**Fix.** A side is kept only if its statement may cache, and if every leaf of its plan is a fragment.

**Test.** `catalog::a_side_is_not_shared_between_transactions` in the node's `queries` suite.

**Cost.** A side is read again for each statement with `as_of`, with `cache` off, with a pinned snapshot or after a write in its transaction.
