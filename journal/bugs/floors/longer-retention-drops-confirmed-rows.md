# floors/longer-retention-drops-confirmed-rows

**Showed.** A keyed table's retention went from 35 days to `'forever'`. `load` then saved 36 of a new meter's 365 days, and exited with 0. A producer's batch got a 200 without its old rows, and the Kafka consumer skipped them (P9).

**Cause.** A keyed table's watermark never fell, and rows below it were left out as too old.

**Fix.** [A keyed table gets floors too](../../floors.md#keyed-tables). Where an expired row still matters, the whole batch is refused, `load` stops, and a record is a dead letter.

**Test.** The case, `floors/late-row-is-never-dropped`, `ledger/keyed-table-bars-late-rows`, `intake/kafka-drops-a-row-within-a-longer-retention` and `upgrades/lengthened-keyed-table-takes-late-rows`; the stories of `floors/keyed.rs` in the node's `queries`; `rows_within_a_longer_retention_are_saved_or_stop_the_load` in `end_to_end`.
