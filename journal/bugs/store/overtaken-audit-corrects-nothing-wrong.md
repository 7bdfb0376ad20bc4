# store/overtaken-audit-corrects-nothing-wrong

**Showed.** In a sound cluster, an erasure ran while an audit of the log rested between two pages. The ledger recorded a correction, which voids every cache of the table and fails a backup.

**Cause.** The audit read copies from before the pass, and took them for as clean as the shard was by then. Two other holders had fewer rows, so it [gave them up](old-fingerprints-equal.md).

**Fix.** An audit knows how clean the shard was when it began, and goes by that.

**Test.** `proofs::an_audit_that_an_erasure_overtakes_finds_nothing_wrong` in the stories of ingest.

**Cost.** None.
