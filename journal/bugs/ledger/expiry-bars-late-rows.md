# ledger/expiry-bars-late-rows

**Showed.** In an independent check, a batch expired under a retention of 5 seconds, which was then set to 10 years. A new producer's row that was 47 hours late got a 410. It is what was left of [longer-retention-refuses-late-rows](longer-retention-refuses-late-rows.md).

**Cause.** A table had one watermark, which lay just past the newest batch that had expired, and never fell. It was also all that kept the replay of an expired batch out.

**Fix.** [A longer retention lowers the watermark and leaves a floor](../../floors.md), and the ledger remembers each producer's seqs. That page also has what is still refused, and why.

**Test.** The case and ledger/late-rows-count-once; `floors::*` in the node's `queries`; `a_late_batch_is_restored_and_a_newer_one_that_had_expired_stays_out` in `end_to_end`.
