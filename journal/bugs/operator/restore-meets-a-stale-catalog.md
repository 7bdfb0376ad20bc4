# operator/restore-meets-a-stale-catalog

**Found by** an independent check of the operator's tools.

**Showed.** The restore of a keyed table that had gained columns stopped with `400 bad_row`, in 24 of 24 runs on nine healthy nodes.

**Cause.** A worker caught up with the ledger only for a run that was next. For one that was staged ahead it took the table from its lagging feed, which lacked the column that the restore had just added.

**Fix.** A worker now learns the newest catalog for every run. That read of the ledger goes on beside the fetching of the run's rows, and needs no new message, so it also works beside release 0.6.

**Test.** The case.
