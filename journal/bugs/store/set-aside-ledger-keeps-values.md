# store/set-aside-ledger-keeps-values

**Showed.** Found by reading. After `cluster accept-loss`, a voter or a gateway that holds no rows may move its `ledger` and its `directories` to `set-aside`. Those spell out `cluster_by` values, predicates and small keys, and `system.erasures` said `done` all the same.

**Cause.** An erasure [waited](../ledger/set-aside-keeps-erased-rows.md) only for a worker that had set shards of the table aside.

**Fix.** A node that keeps the ledger and has anything in `set-aside` does not say that it has erased a table from before the loss.

**Test.** `interruptions::an_erasure_waits_for_a_ledger_that_was_set_aside`, in `end_to_end`.

**Cost.** Such erasures wait until the operator has deleted `set-aside` and restarted the node.
