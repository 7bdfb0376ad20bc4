# ledger/retired-workers-excuse-seeds

**Showed.** An independent check repeated ledger/sole-voter-backup-serves-alone in a cluster that had retired two workers. While all other nodes were down, the voter led alone after 10 s, counted 5 of 10 rows, and confirmed a statement.

**Cause.** Each former member excuses one silent seed, whatever its roles were.

**Fix.** At first only the addresses of nodes that had left were excused. That was wrong too (ledger/reused-address-excuses-seed), and now no seed is.

**Test.** `a_cluster_that_has_shrunk_to_one_waits_only_for_the_seeds_that_it_is_given`, in the ledger's suite `cluster`.

**Cost.** A sole voter whose `seeds` name a node that has left waits until that seed is taken out.
