# ledger/replaced-witness-is-not-awaited

**Found by** an independent check of the fixes to replicas, as a lead.

**Showed.** The fourth of four nodes was dead and replaced when the three voters' folders were copied. It returned, and a batch was saved. Then all voters were put back to those copies while it was away again. Answers lacked the batch and named no loss, until it returned and the ledger stopped.

**Cause.** [A worker that has been replaced is not awaited](ledger-waits-for-a-running-node.md), and the old log shows it so.

**Open.** The voters' folders are byte for byte those of `ledger/ledger-waits-for-a-replaced-worker`, in which the worker stays dead and the cluster must go on by itself. No rule can satisfy both cases. To wait would stop a sound cluster after a power loss, to guard against all voters losing synced data together, which the guarantees exclude.

**Test.** The case, which is expected to fail.
