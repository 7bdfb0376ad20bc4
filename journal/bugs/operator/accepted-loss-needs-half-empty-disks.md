# operator/accepted-loss-needs-half-empty-disks

**Found by** an independent check. Its lines of code are those of release 0.6.

crash or hang · several faults · D85, D86, P44

**Showed.** The workers' disks are 45% full, and the ledger forgets one small batch. After `accept-loss` by the runbook, the repair fills every disk and stops. Queries of the table get a 503 for good, no partition takes batches, and `give-up` lists nothing. The runbook lets `set-aside` be deleted only once the cluster is `healthy`, which it never becomes. Its advice for an incomplete partition with an empty list, to move `set-aside` away and list again, leads to giving up batches that have three sound copies. At 15% it holds.

**Cause.** crates/tallyfold/src/quarantine.rs:36 moves all rows aside on the same disk, and crates/ingest/src/replica/quarantine.rs:141 copies each batch back without ever freeing any. So every worker needs its data's size again. Nothing checks or says that.

**Fix.** It is fixed in part. A worker first takes its own segments back by hard links, so nothing is deleted and they need no space. A linked file is checked like a shipped one: it must have just the batches that the ledger lists for its span. Each batch must also pass the test of a copy that is taken back. It is staged under a name of its own, since an interrupted transfer writes into the file that it finds.

Copies are still made of the WAL, of a segment with a forgotten batch or column, of a shard that a forgotten erasure has touched, and of a folder on another disk. To delete each file once its batches were back would have needed room for the largest segment too, and would have ended the rule that only an operator deletes that folder.

It costs the main job nothing. Each linked batch is decoded twice, and none is written.

The case's disks have 100 MB, so it holds only if most of its rows have been flushed. On a busy machine up to 40 MB were still in the WAL, and it failed in 6 runs of 7. With ten times the disks and the rows it held on that machine, in one run. A WAL is written to, so it cannot be linked.

**Test.** The case, which stays open for that reason, and `a_replica_links_its_own_segments_back_unless_the_ledger_has_forgotten_some_of_them` in the suite `stories`.
