# store/bases-outlive-their-shard

**Showed.** In the history check under power losses, seed 730002, `system.erasures` said done while a deleted name was still in one worker's `delta-bases.1`. That worker had given up a partition just before all nodes lost power.

**Cause.** A worker removes a shard at once, and rewrites its file of bases a little later. After a crash in between, the next life read those bases again. It forgot bases only for the shards in its store, so no erasure ever reached them. The bases of a purged table stayed in the same way. The cause was inferred from the run's logs, and then shown by the test.

**Fix.** A worker forgets the bases of every shard that is not in its store: when it first hears of the layout, when that changes, and before it says how far it has erased.
That includes a base which only the file still has. A file with a tail that cannot be read, which may be of any shard, is rewritten at the start.

**Test.** `deltas::bases_go_whose_shard_went_just_before_a_power_loss` and `a_torn_base_of_a_shard_that_has_gone_does_not_stay`, in the ingest crate's `stories`, and the case `store/delta-base-outlives-its-shard`, which purges a table and was seen to fail without the fix. The history check has not been run again with the fix.

**Cost.** A look through the bases in memory at each of those times.
