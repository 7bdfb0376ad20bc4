# ledger/removal-overtakes-a-give-up

**Showed.** By reading, and then by a test: a `TRUNCATE` came between the listing of lost batches and their give-up. Later, with that partition out of reach, an answer that lacked three new
batches was called complete. After a retraction at that moment, `missing` had one batch too few. Either lasted until the next `TRUNCATE`.

**Cause.** A loss records which of its batches had been removed when it was listed. One that was removed afterwards was taken off its partition twice, as lost and as removed. A partition
that then seemed to have no batch left was not named as missing.

**Fix.** Readers see from the loss's own snapshots that a truncation has taken all of it, which also mends losses that are recorded already. For retractions, the sender reads the tombstones
since the listing, and refuses with a 503 if one is of a lost batch. The ledger does the same with the few tombstones that have come since that look.

**Test.** `losses::a_truncation_overtakes_a_give_up` and `a_retraction_overtakes_a_give_up`, in the suite `queries` of `node`, and `give_ups`, in the stories of `ingest`.

**Cost.** A new change in the log. A give-up takes one more round trip to the leader.

An independent check broke the first fix, in which the sender looked again whenever the partition had any new tombstone. Under 100 retractions a second of other batches, a give-up waited until the last of them.
The leader's own letting go of removed batches takes the same path, with no timeout. It then raced a retraction against the give-up of the same batch at 30 delays: exactly one took effect each time.
By reading it found nothing in an `ALTER`, an expiry or a `DELETE` between the listing and the record.
Another independent check read whether all replicas decide alike. They do: the rule reads only unsealed records that count, which none has swept, and no released log has the command.
