# ledger/sole-voter-backup-serves-alone

**Showed.** A copy from when a node was the only voter was put back while the later voters were paused. It led alone and counted 5 of 10 rows.

**Cause.** It asked its seeds once, and then believed its disk.

**Fix.** A sole voter waits, however long, until each seed has shown that it knows of nothing later. A replica that meets a leader which
lacks entries that it has applied stops answering.

**Test.** `a_voter_restored_to_when_it_was_alone_waits_for_its_seeds` and `a_cluster_that_has_shrunk_to_one_waits_only_for_the_seeds_that_it_is_given`, in the
ledger's suite `cluster`. The suite's clusters of one or two nodes used to name three seeds, and now name those that exist.

**Cost.** A sole voter whose `seeds` name a node that never joined does not come back from a restart until that answers or is taken out. Its log says
so.
