# store/abbreviation-has-a-past

**Showed.** A batch saved `1967-07-01 00:00:00 MST` as 06:00 UTC, where PostgreSQL and a cast in SQL read 07:00. `EST` was wrong before 1908, and `HST` before 1947.

**Cause.** In the library's tables of zones these are other names for Phoenix, Panama and Honolulu, with all their history.

**Fix.** They are fixed offsets, as `CET` already was.

**Test.** `text_formats::values_are_read_exactly_or_refused` in the ingest crate's `check`.

**Cost.** A replay of a batch that was saved with the wrong time gets a 409.

**Attack.** An independent check sent zones that look alike. `CEST`, `AEST`, `WEST` and `EEST` are refused, and `EST5EDT` and `Europe/Budapest` keep their summer time.
