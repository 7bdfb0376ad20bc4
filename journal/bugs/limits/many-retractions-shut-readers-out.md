# limits/many-retractions-shut-readers-out

**Found by** an independent check of the limits. Its lines of code are those of release 0.6.

crash or hang · plain use · P44, D76

**Showed.** An editor has corrected a keyed table of 4.8 million rows in 2,000 batches. One client retracts them in 13 to 26 s, and none is held back. No query of the table is then answered for over 60 s, in 2 of 2 runs. After 1,000 retractions, which took 8 s, that lasted 63 s. Sending the former values again, or replacing the batches, causes no such outage.

**Cause.** By reading, crates/store/src/shard_state/removals.rs:220 ends a step at each removal. Each step reads every page of marks that may name the batch, and searches the history for those keys (resolver/step.rs:252). So the work is retractions times history. crates/ingest/src/replica/backpressure.rs holds back only copies.

**Fix.** It is open. This has been proposed: Recount a run of removals in one pass, giving each mark its own snapshot. Have a retraction wait, or get a 429, while its shard's resolver lags.

**Test.** The case, which is expected to fail.
