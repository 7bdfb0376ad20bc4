# A CHECK from before an upgrade bars no retraction

**Showed.** Under 02dc40cf a keyed row of -1 is superseded by 2, and `CHECK (v > 0)` is added. After `cluster finalize`, the second batch can be retracted, and the row of -1 counts under the constraint (P21).

**Cause.** `State::extend` (ledger/rules/state/extension.rs) leaves `retractions_barred` empty, and only an `ALTER` under version 11 fills it.

**Fix.** Open.

**Test.** `tests/promises/cases/retention/_finalized-rules.py EARLIER_BINARY retraction`
