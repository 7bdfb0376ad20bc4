# tools/kafka-refilled-offsets

**Showed.** Records that had filled a truncated log's offsets anew were passed over.

**Cause.** Only offsets were compared.

**Fix.** The leader epoch of the newest saved record is kept as another offset of the table, and raised before that epoch's records are saved. A
consumer begins to read where that epoch ends, if that is below its offset, and stops if it finds a record there. Offsets that 516628f wrote are
guarded from the next saved record on.

**Test.** `offsets_that_kafka_has_filled_anew_are_not_passed_over` in `tests/kafka`, since it takes a real broker.

**Cost.** One more offset for each partition. After such a loss the operator must set offsets under a new name.
