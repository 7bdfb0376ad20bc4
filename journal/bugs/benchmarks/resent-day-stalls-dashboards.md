# benchmarks/resent-day-stalls-dashboards

**Found by** an independent check of the promises. Its lines of code are those of release 0.6.

broken promise · plain use · D76, D101

**Showed.** A day that is sent again once stalled dashboards for 28 s with 1,571 errors, and a large `UPDATE` holds readers for 5 s (journal/turns-of-bulk-rows.md). The stall was not reproduced: one run on four cores had no error and waits of 2.0 s, with a p99 of 8.8 times the calm.

**Cause.** Unknown. The journal suspects crates/ingest/src/replica/pacing.rs, where a shard has readers only while their reads end, so a stall ends the pacing.

**Fix.** It is open. This has been proposed: Count a read from its start, and space out the batches whose eight seconds have passed.

**Test.** The case, which is expected to fail.
