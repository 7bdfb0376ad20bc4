# operator/accepted-loss-needs-half-empty-disks

**Found by** an independent check. Its lines of code are those of release 0.6.

crash or hang · several faults · D85, D86, P44

**Showed.** The workers' disks are 45% full, and the ledger forgets one small batch. After `accept-loss` by the runbook, the repair fills every disk and stops. Queries of the table get a 503 for good, no partition takes batches, and `give-up` lists nothing. The runbook lets `set-aside` be deleted only once the cluster is `healthy`, which it never becomes. Its advice for an incomplete partition with an empty list, to move `set-aside` away and list again, leads to giving up batches that have three sound copies. At 15% it holds.

**Cause.** crates/tallyfold/src/quarantine.rs:36 moves all rows aside on the same disk, and crates/ingest/src/replica/quarantine.rs:141 copies each batch back without ever freeing any. So every worker needs its data's size again. Nothing checks or says that.

**Fix.** It is open. This has been proposed: Take back by linking or moving the files that have only remembered batches, or free set-aside files once their batches are whole again. At least let the other replicas serve from one, and have the runbook and `problems` say what to do.

**Test.** The case, which is expected to fail.
