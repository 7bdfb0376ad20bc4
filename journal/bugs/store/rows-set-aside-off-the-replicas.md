# store/rows-set-aside-off-the-replicas

**Open.** No fix was tried. It needs new messages, by which a replica asks every member for the rows and manifests that it has set aside, and there was no time to test those.

**Showed.** In seed 7200043 of the simulation, a partition was not served for 40 s after an accepted loss, though two running workers had all its rows under `set-aside`. Then one of them happened to be chosen in
place of a replica that was away, and met [another bug](../ledger/manifests-of-rows-set-aside.md).

**Cause.** An accepted loss undoes changes of the layout too. A partition that had moved is then back with replicas that were released and have deleted it. A worker takes back from `set-aside` only what its own
shards lack, and offers it to no other. So the partition waits for a replica that had not moved. If there is none, its queries fail and the cluster is not `healthy`.
The search for lost batches asks only the replicas, so `give-up` would list those batches as lost, though their rows are still on a disk.

**Test.** `rows_come_back_that_were_set_aside_by_a_node_which_is_no_replica`, in the stories of ingest, is expected to fail.
