# ledger/replaced-witness-is-not-awaited

**Found by** an independent check of the fixes to replicas, as a lead.

**Showed.** The fourth of four nodes was dead and replaced when the three voters' folders were copied. It returned, and a batch was saved. Then all voters were put back to those copies while it was away again. Answers lacked the batch and named no loss, until it returned and the ledger stopped.

**Cause.** [A worker that has been replaced is not awaited](ledger-waits-for-a-running-node.md), and the old log shows it so.

**A limit.** The voters' folders are byte for byte those of `ledger/ledger-waits-for-a-replaced-worker`, in which the worker stays dead and the cluster must go on by itself. No rule can satisfy both cases. To wait would stop a sound cluster after a power loss, to guard against all voters losing synced data together, which the guarantees exclude.

Having the returned worker wait until a later fact is on the voters' disks does not help either, since those disks are what is put back. All that knows of the batch is on the one node that is away.

Its first text [holds](absent-witness-hides-a-confirmed-batch.md) now that voters notice copied files. This case deletes the file by which they do, to stand for a volume's snapshot.

**Test.** The case demands that the ledger stops once that node returns, and that answers name the loss after `accept-loss`.
