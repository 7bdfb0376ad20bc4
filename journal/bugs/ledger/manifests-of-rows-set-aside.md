# ledger/manifests-of-rows-set-aside

**Showed.** In seed 7200043 of the simulation, one partition was not served after an accepted loss, though two running workers had all its rows under `set-aside`, and one of them had become its replica again.
Its third replica was in a site that was away. Had that been gone for good, the sealed batches could not have been taken back.

**Cause.** The ledger had forgotten that two of the partition's replicas had moved. The former ones had been released, and had deleted everything. The new ones set their rows aside, but left their manifests
in place, and then deleted those, since by the older layout they did not hold the partition. A replica takes back only the batches that a manifest or the ledger lists. One loss is enough for this.

**Fix.** While a worker has anything set aside, it keeps the manifests of partitions that it does not hold, unless their table is gone. If it becomes a replica, it finds them by their digests.
If it does not, the replicas [fetch them from it](../store/rows-set-aside-off-the-replicas.md).

**Test.** `manifests_stay_for_as_long_as_rows_are_set_aside`, in the ledger's cluster tests. The seed has not been run with the fix in a build that replays it exactly.
In a debug build, with the story's choices fixed to those of the seed, it failed in the same way in two of six runs without the fix, and in none of six with it. In one of those the table's manifest was lacking
until the worker became a replica again.

**Cost.** Such manifests take their room until the operator has deleted `set-aside` and started the node again.
