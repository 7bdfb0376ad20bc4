# ledger/removal-overtakes-a-give-up

**Showed.** By reading, and then by a test: a `TRUNCATE` came between the listing of lost batches and their give-up. Later, with that partition out of reach, an answer that lacked three new
batches was called complete. After a retraction at that moment, `missing` had one batch too few. Either lasted until the next `TRUNCATE`.

**Cause.** A loss records which of its batches had been removed when it was listed. One that was removed afterwards was taken off its partition twice, as lost and as removed. A partition
that then seemed to have no batch left was not named as missing.

**Fix.** Readers see from the loss's own snapshots that a truncation has taken all of it, which also mends losses that are recorded already. For retractions, the sender reads the tombstones
since the listing, and refuses with a 503 if one is of a lost batch. The ledger takes the give-up only if the partition has had no tombstone since that look, and else the sender looks again.

**Test.** `losses::a_truncation_overtakes_a_give_up` and `a_retraction_overtakes_a_give_up`, in the suite `queries` of `node`.

**Cost.** A new change in the log. A give-up waits for one round trip to the leader in which no batch of its table is retracted in the partitions that have lost some.
