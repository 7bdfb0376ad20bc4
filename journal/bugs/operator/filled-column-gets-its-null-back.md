# upgrades/filled-column-gets-its-null-back

**Showed.** Under `02dc40cf` a keyed table's column was widened, got a NULL that was corrected, and was made `NOT NULL`. After `finalize`, the correction's retraction brought the NULL back.

**Cause.** Since `59649904`, `hides_a_flaw` passed over every column that was ever filled, also for the rows that came later.

**Fix.** The search [begins at the last fill](retraction-revives-a-filled-columns-null.md).

**Test.** The case.
