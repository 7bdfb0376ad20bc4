# store/rows-set-aside-off-the-replicas

**Showed.** In seed 7200043 of the simulation, a partition was not served for 40 s after an accepted loss, though two running workers had all its rows under `set-aside`. Then one of them happened to be chosen in
place of a replica that was away, and met [another bug](../ledger/manifests-of-rows-set-aside.md).

**Cause.** An accepted loss undoes changes of the layout too. A partition that had moved is then back with replicas that were released and have deleted it. A worker took back from `set-aside` only what its own
shards lacked, and offered it to no other. So the partition waited for a replica that had not moved. If there was none, its queries failed and the cluster was not `healthy`.
The search for lost batches asked only the replicas, and not for what they had set aside, so `give-up` listed those batches as lost, though their rows were still on a disk.

**Fix.**

- A replica whose holders have failed it for about three seconds asks every worker for what it has set aside, and proves each copy as it does a holder's.
- For a table that is older than an accepted loss, a replica asks every worker for a manifest that no holder has. If nobody has it, the leader makes it again from the lists of the stores that were set aside, provided that they have the epoch's digest.
- For such a table, the search for lost batches asks every worker too. A batch that one has set aside is not lost, unless an erasure has left no row of it. While one is silent, nothing is.
- A relative: the mark of a forgotten erasure passed for that of a later erasure with a lower snapshot, so a store that was set aside could bring erased rows back. A mark now counts only for erasures that had ended before the loss was accepted. [Another](forgotten-erasure-passes-for-remembered.md) was found later.

**Test.** `rows_come_back_that_were_set_aside_by_a_node_which_is_no_replica`, and the five stories of ingest in `set_aside.rs`, in which a ledger goes back and the loss is accepted. Seeds 7200040 to 7200048 pass in a debug build, which does not replay a seed exactly.

**Cost.** Two new messages, and a longer reply to the leader's call for an inventory. A shard that no holder can mend sends every worker a few bytes every two seconds. For a table that is older than an accepted loss, `give-up` waits for every worker, and not
only for the partition's. A batch from which a forgotten erasure took some rows cannot be proven, so it is neither taken back nor listed as lost until the operator has moved `set-aside` away.
