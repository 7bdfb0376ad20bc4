# ledger/a-correction-gives-a-second-home

*It costs only speed, so its fix and its test stay in the [unreleased work](../../unreleased-work.md).*

**Showed.** In `bench --variant corrected`, 15% of the collectors had two homes, so their districts lay on more partitions and more of their batches were cut in parts. No answer was wrong.

**Cause.** A stream is a producer and the one value of `cluster_by` in its batch. A batch that corrects a reading from before a meter moved has two districts, so it began another stream.

**Fix.** A batch with several values belongs to its producer's stream, if that has only one.

**Test.** `a_second_batch_with_a_row_of_another_district_goes_to_the_same_home` in the ledger crate.
