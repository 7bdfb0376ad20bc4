# A CHECK from before an upgrade bars no retraction

**Showed.** Under 02dc40cf a keyed row of -1 is superseded by 2, and `CHECK (v > 0)` is added. After `cluster finalize`, the second batch can be retracted, and the row of -1 counts under the constraint (P21).

**Cause.** `State::extend` (ledger/rules/state/extension.rs) leaves `retractions_barred` empty, and only an `ALTER` under version 11 fills it.

**Fix.** After `finalize`, its gateway searches each keyed table that has gained a constraint for superseded rows which break that, and bars retractions as an `ALTER` would today. To bar all such tables in `extend` would have refused sound retractions.

**Test.** `tests/promises/cases/retention/_finalized-rules.py EARLIER_BINARY retraction`, and `removals::no_retraction_revives_a_row_that_breaks_a_valid_check` in `queries`.

**Cost.** A scan for each constraint, during which such a retraction still passes. If the gateway dies meanwhile, `finalize` must be run again. A `NOT VALID` check that only superseded rows break bars retractions too.
