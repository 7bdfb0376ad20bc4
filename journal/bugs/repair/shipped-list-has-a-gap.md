# repair/shipped-list-has-a-gap

**Found by** an independent check of the operator's tools.

**Showed.** A whole replica lost its list of superseded rows, and took that of a peer which had skipped batches. It then counted 90,000 rows for 60,000 keys.

**Cause.** A list was checked against what its receiver had heard, and not against what its giver had held.

**Fix.** A holder offers its list only once an [audit](../../audits.md) has covered it. The lists of release 0.6 are worked out again.

**Test.** The case, and [the one of the upgrade](../replicas/upgrade-spreads-a-list-with-holes.md).
