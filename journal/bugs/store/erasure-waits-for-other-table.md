# store/erasure-waits-for-other-table

**Showed.** An idle transaction had inserted into another table, and an `INSERT` into this one had been rolled back. A `DELETE` was not erased after twice `erase_within_ms`. It is also txn/idle-holds-erasure.

**Cause.** An erasure waits until the uncommitted copies are collected, which needs a fence. A gateway had one fence for all its attempts, and its oldest open transaction held that back.

**Fix.** A fence spares the staged batches of open transactions by name (`Command::FenceAround`), and rises past them. An erasure also does not wait for such batches in its own table, once a fence that is newer than its start has named them: they will commit after it.

**Test.** `garbage::an_open_transaction_holds_up_neither_an_erasure_nor_the_collection_of_later_garbage`, in ingest's stories, and `a_spared_attempt_may_commit_until_a_fence_no_longer_spares_it`, in the ledger's rules.

**Cost.** A new command, and two new fields for each writer in the ledger's state. A gateway's fence still waits if it has more than 4,096 staged batches, which is 32 GiB of open transactions.
