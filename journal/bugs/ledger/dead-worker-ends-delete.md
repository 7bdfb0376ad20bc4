# ledger/dead-worker-ends-delete

**Showed.** With a dead worker replaced but not retired, the cluster was `healthy`, yet a table's 1,025th `DELETE` was refused for good.

**Cause.** The ledger forgets a deletion when its round of erasure is finished, and that waited for every worker.

**Fix.** A round is finished without silent members that hold no partition. They need no deletion, since they drop their shards whole, and files that have missed an erasure are quarantined.
It is called `done` only when every member has shown a clean folder. The new step `FinishAtHolders` keeps it from being done at once, as a plain `Finish` would after a `TRUNCATE`.
Changing `Finish` itself would have changed how older logs replay. `problems` names such members. `healthy` stays true, since it says whether the next node may fail.

**Test.** `dead_nodes::a_replaced_worker_ends_no_delete` and `no_truncation_is_erased_without_a_replaced_worker`, in `queries`.

**Cost.** One more probe of each worker in each round. A dead worker that cannot be replaced, as one of three, still holds rounds open: going on without it would turn its copies, which still count, into none.
