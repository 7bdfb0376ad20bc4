# limits/many-retractions-shut-readers-out

**Found by** an independent check of the limits. Its lines of code are those of release 0.6.

crash or hang · plain use · P44, D76

**Showed.** An editor has corrected a keyed table of 4.8 million rows in 2,000 batches. One client retracts them in 13 to 26 s, and none is held back. No query of the table is then answered for over 60 s, in 2 of 2 runs. After 1,000 retractions, which took 8 s, that lasted 63 s. Sending the former values again, or replacing the batches, causes no such outage.

**Cause.** By reading, crates/store/src/shard_state/removals.rs:220 ends a step at each removal. Each step reads every page of marks that may name the batch, and searches the history for those keys (resolver/step.rs:252). So the work is retractions times history. crates/ingest/src/replica/backpressure.rs holds back only copies.

**Fix.** A step no longer ends at a retraction. It takes its new rows as if nothing had been retracted, and one recount then replays the rows of each doubted key ([the design](../../limits-of-the-resolver.md)). A retraction of a keyed batch also asks the backpressure of its replicas, which count its rows with the largest batches. That costs it one look-up and one round trip, once version 13 is active.

**Test.** The case; `keyed::limits::a_run_of_retractions_amid_live_batches_reads_the_history_once` and `keyed::a_step_with_many_retractions_is_right_about_each_of_its_snapshots` of the store; `retractions_are_slowed_while_most_resolvers_lag` of the stories.
