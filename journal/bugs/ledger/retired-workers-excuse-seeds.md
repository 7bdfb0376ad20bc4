# ledger/retired-workers-excuse-seeds

**Showed.** An independent check repeated ledger/sole-voter-backup-serves-alone in a cluster that had retired two workers. While all other nodes were down, the voter led alone after 10 s, counted 5 of 10 rows, and confirmed a statement.

**Cause.** Each former member excuses one silent seed, whatever its roles were.

**Fix.** The ledger keeps the addresses of the nodes that have left, and only those seeds are excused.

**Test.** `a_cluster_that_has_shrunk_to_one_does_not_wait_for_those_that_left`, in the ledger's suite `cluster`, which now also demands that it waits for any other.

**Cost.** A field of the state. A sole voter whose `seeds` name a node that left before the upgrade waits until that seed is taken out.
