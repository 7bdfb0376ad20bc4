# replicas/worker-keeps-a-forgotten-claim

**Found by** an independent check of storage and replication.

**Showed.** A worker went on using a claim that the ledger had forgotten, and a key then counted twice.

**Cause.** The reply to a claim did not move the worker's high-water mark.

**Fix.** The reply names a snapshot, and the worker waits for its feed to reach that. Taking a log position from the reply itself would be unsound, since only the feed checks that the ledger has the former one.

**Test.** `a_worker_keeps_no_claim_that_the_ledger_has_forgotten`.

**Cost.** A batch with new keys waits for one page of the feed at a plain worker. It needs version 11.
