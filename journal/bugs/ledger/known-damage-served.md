# ledger/known-damage-served

**Showed.** One bit flipped in each voter's log, in three different places. They elected a leader, and counted 25 of 40 batches as complete.

**Cause.** A voter gave up all that followed a hole as soon as any other replica existed.

**Fix.** It keeps what follows, and fetches the missing entries from any replica that has them, even one that is damaged elsewhere. If none has, it
gives the rest up only once a voter has as good a log, or enough voters have answered to show that what they lack was never committed. Until then it
changes nothing on its disk, and refuses. A rewritten log has a frame for each entry, so that a bit costs only one.

**Test.** `voters_fill_the_holes_in_their_logs_from_each_other` and `damage_that_nobody_can_mend_is_neither_served_nor_overwritten`, in the ledger's
suite `cluster`.

**Cost.** A damaged voter waits for the others before it answers even their polls.
