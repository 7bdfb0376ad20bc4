# store/overtaken-audit-corrects-nothing-wrong

**Showed.** In a sound cluster, an erasure ran while an audit of the log rested between two pages. The ledger recorded a correction, which voids every cache of the table and fails a backup.

**Cause.** The audit read copies from before the pass, and took them for as clean as the shard was by then. Two other holders had fewer rows, so it [gave them up](old-fingerprints-equal.md).

**Fix.** An audit knows how clean the shard was when it began, and goes by that.

**Test.** `proofs::an_audit_that_an_erasure_overtakes_finds_nothing_wrong` in the stories of ingest.

An independent check attacked the fix with 47 random stories of sound workers. Erasures that trimmed batches and then emptied them ran beside cuts, restarts, empty and old disks, a gateway that lagged, and marks of `hearsay`. None gave a correction or a dispute. Nor did workers that restarted within reach of only a gateway that had missed an erasure.

**Cost.** None.
