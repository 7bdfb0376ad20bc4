# ledger/idle-ledger-grows

**Showed.** A measurement of the ledger's size found that it grew by 28 MB a year while nothing was written.

**Cause.** The leader notes the time every 40 seconds, for `as_of`, and every note was kept.

**Fix.** From version 11, one note [is prolonged](../../looking-back.md#a-time) over a stretch without a change, for up to a day. A note that is not prolonged is stored as before.

**Test.** `an_idle_day_leaves_one_note_and_every_time_still_has_its_snapshot` in the ledger's storage, and `retention::an_idle_ledger_does_not_grow_with_its_notes_of_the_time` in its suite `cluster`.

**Cost.** A time in such a stretch comes to name an earlier snapshot, which has the same answers.
