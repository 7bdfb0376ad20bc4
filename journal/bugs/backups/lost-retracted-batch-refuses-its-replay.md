# backups/lost-retracted-batch-refuses-its-replay

**Found by** an independent check of the operator's tools. It is open, and release 0.6 has it too.

broken promise · several faults · P4, P31, P54

**Showed.** A batch is retracted, and all its copies are destroyed, so the leader lets it go without an operator. If a default that it used has changed, its replay gets a 409 and is not called a duplicate. After a restore, repeating its retraction gets a 404. No row is wrong.

**Cause.** From reading. Former declarations are tried only for losses of rows that counted, and a backup's losses do not say which of their batches had been retracted.

**Proposed fix.** Try former declarations against every loss's digests. Restore such a batch as the empty, retracted one that it was. Neither was tried.

**Test.** The case and `backups/restore-forgets-a-lost-batchs-retraction`, which are expected to fail.
