# safety/stuck-without-a-reason

**Showed.** A cluster without any worker refused every batch, and was `healthy`. One whose voters could not write their ledgers said in its status only that it had no leader.

**Cause.** No partition of none is short of copies. And why a replica of the ledger had failed went only to its log.

**Fix.** `problems` says `the cluster has no workers`, and `the ledger does not run on n0:` with the error.

**Test.** `layout::a_cluster_without_workers_is_not_healthy` and `layout::a_ledger_that_its_disks_have_stopped_says_so` in the suite `stories` of `tallyfold-ingest`.

**Cost.** None.

**Attack.** An independent check found nothing by reading: a failed ledger is named only beside another problem, so it cannot make a sound cluster unhealthy.
