# record/long-query-over-expiring-rows-never-ends

**Open** for a query that wants the very rows that expire. [Others now go on between their fragments](export-ends-at-an-unrelated-expiry.md).

**Showed.** Beside a feed under a retention of 5 s, a query of two fragments that takes 8 s got its timeout after 75 s.

**Cause.** Workers serve only under their newest watermark, so the second fragment cannot read the first one's snapshot, and the query begins again. It takes a query that outlasts a step, which is up to a 24th of the retention.

**Considered.** Holding the watermark, as a backup does, would let any reader break P33. Workers would have to keep a query's readers, and the ledger its old counts.

**Way out.** Give the query a start that lies after the rows that are about to expire.

**Test.** The case.
