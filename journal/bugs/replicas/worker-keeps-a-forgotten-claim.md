# replicas/worker-keeps-a-forgotten-claim

**Found by** an independent check of storage and replication.

**Showed.** A worker went on using a claim that the ledger had forgotten, and a key then counted twice.

**Cause.** The reply to a claim did not move the worker's high-water mark.

**Fix.** In version 11 the reply names a snapshot, and the worker waits for its feed to reach that. From version 12 on [the commit names the reply's position in the log](../../look-ups-of-owners.md), and the worker remembers the owners only once its feed covers that.

**Test.** The case, and `a_worker_keeps_no_claim_that_the_ledger_has_forgotten`.

**Cost.** Under 10 bytes in the commit of a batch that has looked keys up.
