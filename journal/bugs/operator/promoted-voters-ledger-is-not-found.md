# operator/promoted-voters-ledger-is-not-found

**Showed.** The runbook says to put the newest `ledger` on one voter and move all others away. With a promoted worker as that voter, the cluster stayed down, although it was among the seeds. Requests said only that no majority answered, and `accept-loss` did not end that. The same came of emptying the three gateways' folders in a cluster of five, whose other two voters had the whole ledger. `02dc40cf` fails the runbook too. An independent check of operations found it.

**Cause.** By the code, a promoted node answers `Hello` from its worker's `Cluster`, which after a start knows only the replicas that the seeds name. The founders have no layout, so they never hear of its replica, and never ask it.

**Fix.** A returning replica introduces itself to each one that has no log. That also serves a voter which is no seed.

**Test.** The case, and `voters_without_a_log_hear_of_the_only_one_that_has_it_though_that_is_no_seed`.
