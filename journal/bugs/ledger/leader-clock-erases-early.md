# ledger/leader-clock-erases-early

**Showed.** A voter with a clock 9 hours slow became the leader after a `DELETE`, and began the erasure at once, so `as_of` could not undo a mistake.

**Cause.** The leader compared its wall clock with another's, and took a difference in either direction for time that had passed.

**Fix.** Rounds are scheduled and begun by [the ledger's steady time](../../retention.md#clocks).

**Test.** `clocks::the_time_that_erasures_wait_for_follows_no_wall_clock` in the ledger's suite `cluster`.

**Cost.** That of [retention-future-row](retention-future-row.md).
