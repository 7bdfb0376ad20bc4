# ledger/reused-address-excuses-seed

**Showed.** An independent check repeated ledger/sole-voter-backup-serves-alone with later voters at the addresses of two retired workers. On its older disk the first voter led alone, and counted 5 of 10 rows.

**Cause.** A sole voter did not wait for a seed whose address its own disk knew as that of a node which had left, or had no vote. But that disk is the one in doubt: an address can be used again, and a gateway can inherit a seat.

**Fix.** It waits for every seed. The ledger no longer keeps former addresses.

**Test.** `a_cluster_that_has_shrunk_to_one_waits_only_for_the_seeds_that_it_is_given` and `a_sole_voter_waits_for_a_seed_that_had_no_vote_when_its_disk_was_written`, in the ledger's suite `cluster`. The first used to demand the excuse, and now demands the wait, and a return once `seeds` is right.

**Cost.** A sole voter does not come back from a restart while any of its seeds is down, until that is taken out of `seeds`. Its log says so. Clusters with several voters are not concerned.
