# replicas/newer-copy-after-a-readmit

**Found by** a trial of [a lead](../../checks/leads-of-the-resolver.md) that an independent check had left.

**Showed.** All replicas were put back from before an erasure, and one was readmitted. Then another got its folder from after the erasure. The gateways counted 1,000, 1,000 and 999 rows, and the cluster was `healthy`.

**Cause.** The newer folder is as clean as the readmitted ones by its mark, and its trimmed batches match their digests. Nothing recorded which batches had been readmitted, or which copies stem from that.

**Fix.** The ledger records the snapshots of the readmitted batches, in a correction of the shard. Their copies are salted with the snapshot of that record: a copy in the log by its name, and a segment by a second fingerprint in the mark. A replica quarantines every other copy of those batches when it hears the ledger, which is before it answers, and fetches them again. The other batches of such a segment are taken out of it. The first erasure of a later removal ends the need, since it makes every older folder stale.

| option | verdict |
| --- | --- |
| an empty erasure after the readmission | It cannot end while any batch is lacking, which is usual then, and a folder that returns before its end stops it for good. |
| a note in each folder of the last readmission that it has heard of | It is wrong once two folders are merged, as the runbook allows, and must be written only after the copies are gone. |
| salt every copy of the shard | A holder that was only restarting would set aside sound copies that may be the last. |
| salt the readmitted batches | Chosen. It is how an erasure tells its copies already, and needs no new file. |

It costs 16 bytes in the catalog for each run of readmitted batches. The better copy gives way to the worse, since answers have had the worse already. It stays in quarantine until the other is fetched, and another `readmit` can take it.

**Not covered.** A copy that a released holder or a `set-aside` store gives back is not told apart. It is asked only for a readmitted batch that the asker lacks, and first only if it is on the same node.

**Test.** The case, and `a_copy_from_before_a_readmission_gives_way_to_the_readmitted_one`, which also has a copy in the log and merged folders. It was also tried on a keyed table with sealed epochs and a view, on folders of 0.6, with kills amid the repair. With the newer folder on all three replicas queries were refused, and a second `readmit` took it.
