# operator/earlier-table-revives-a-forbidden-row

**Showed.** Under `02dc40cf` a keyed table gained a `CHECK` that a superseded row breaks. After `finalize` it was restored from the backup that the upgrade begins with, or brought back by `UNDROP`. A retraction then made the forbidden row count. An independent check of operations found it.

**Cause.** Only `finalize` runs `bar_revivals_of_flaws`, and only on the tables that are visible then. An earlier backup has no `retractions_barred`.

**Fix.** `finalize` reads dropped tables too, and bars one unread if another has its name. A restore runs the same search on its table. Like `finalize` it waits five seconds for it, and it is not repeated if that gateway stops. Nothing records that a constraint is `NOT VALID`, so one that only superseded rows break bars retractions too.

**Test.** The case in `tests/promises/upgrades`, and `no_retraction_revives_a_row_that_breaks_a_valid_check`.
