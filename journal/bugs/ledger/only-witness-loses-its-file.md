# ledger/only-witness-loses-its-file

**Open.** What is left of [forgotten-rows-outlast-accept-loss](forgotten-rows-outlast-accept-loss.md). It can only follow [only-witnesses-share-an-absent-site](only-witnesses-share-an-absent-site.md).

**Showed.** The ledger has forgotten batches unnoticed, and has given their snapshots out again. The only worker that saw them returns without its `witness`. The ledger does not stop, and feeds that
worker, whose forgotten batches may then pass for the new ones if they are as many.

**Cause.** Nothing but the witness says which history a worker's rows are of.

**Tried.** The rule that mends this after an accepted loss was weighed for every cluster: to set aside all rows that are beyond their witness. But every worker is in that state after the upgrade, and any busy one
after a power loss. To let such rows testify in the witness's era would stop a sound ledger whenever a power loss fell just after an election. Neither was built. A whole fix would record the era with each listing of
a shard, or compare the listings beyond the witness with the ledger's at each start.

**Test.** `forgetting::the_only_witness_is_not_fed_though_it_returns_without_its_file`, in the ledger's suite `cluster`, is expected to fail.
