# benchmarks/resent-day-stalls-dashboards

**Found by** an independent check of the promises. Its lines of code are those of release 0.6.

broken promise · plain use · D76, D101

**Showed.** A day that is sent again once stalled dashboards for 28 s with 1,571 errors, and a large `UPDATE` holds readers for 5 s (journal/turns-of-bulk-rows.md). The stall was not reproduced: one run on four cores had no error and waits of 2.0 s, with a p99 of 8.8 times the calm.

**Cause.** Unknown. The journal suspects crates/ingest/src/replica/pacing.rs, where a shard has readers only while their reads end, so a stall ends the pacing.

**Fix.** Both suspects are mended. A dashboard or a lookup counts as a reader while it waits for the resolver. Batches whose patience has run out get turns a second apart, and the others a 429. The stall was never reproduced, so nothing shows that those were its cause.

One run of each size followed, with a debug build whose nodes had three cores of a busy machine. Every checked answer was right. **The mark for the p99, which is three times the calm, is still missed with 12 nodes.**

| nodes | bulk rows a second | errors of live requests | the longest, ms | the worst p99, times the calm | bulk batches refused |
| --- | --- | --- | --- | --- | --- |
| 3 | 38,000 | 0 | 636 | 1.6 | 0 of 357 |
| 12 | 85,000 | 0 | 1,382 | 7.1 | 4 of 500 |

**Test.** The benchmark, and `keyed::pace::a_query_counts_as_a_reader_while_it_waits`. The spacing of forced turns has no test of its own.
