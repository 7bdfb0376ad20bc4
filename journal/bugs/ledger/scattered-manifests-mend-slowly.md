# ledger/scattered-manifests-mend-slowly

**Showed.** An independent check damaged the same bit of 20 manifests on all three replicas. After 90 seconds the cluster was still not `healthy`, and tables were out of reach. No row was lost.

**Cause.** A round of mending left a shard at the first manifest that some holder had whole, so it made only the first run of lost ones again. The leader rests for up to a minute between rounds.

**Fix.** A round goes through all the shard's later epochs. It asks only the holders that have answered its first question, so that a silent one is not waited for at each epoch.

**Test.** The case, and `sealing::one_round_makes_all_lost_manifests_again_though_whole_ones_lie_between` in the ledger's suite `cluster`.

**Cost.** While no holder has all the manifests of a shard, each round reads those after the first that is lacking.
