# record/restarting-worker-stops-expiry

**Showed.** An independent check of a record of requests found it. In a table with a lasting view, 600,000 rows stayed for 101 s while one replica restarted 24 times. With that worker left down they expired in 28 s (P33). `02dc40cf` has it too.

**Cause.** A worker's restart voids the whole fold that it takes part in.

**Fix.** If a partition has a new epoch just before the commit, the gateway asks the replicas that made its states whether they still have them, as it does for a transaction's rows. A write quorum of them carries the states into that epoch. If yet another begins before the commit, it asks again.

**Test.** The case, and `a_fold_outlasts_the_restarts_of_a_replica` in the node's `queries`.

**Measured.** On a debug build and a crowded machine, the rows went after 56 s with 13 restarts, and after 57 s with none. Under more load it was 99 s with 23 restarts and 97 s with none, and the log showed no fold that was begun again. The case allows 100 s. It missed that in two further runs under such load, which kept no log, so it needs a quiet machine.
