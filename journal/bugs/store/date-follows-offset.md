# store/date-follows-offset

**Showed.** `2026-01-01 19:00:00-05` was saved as the date 2026-01-02.

**Cause.** A date was read as an instant, moved to UTC and rounded, and only then had to be a midnight.

**Fix.** The day is taken from the text, and the text's own time must be midnight. A typed time in nanoseconds is no longer rounded up to a midnight either, and one whose Arrow type names a zone is taken in that zone. Parquet's own types name none, so there it is taken in UTC.

**Test.** `text_formats::values_are_read_exactly_or_refused` and `typed_formats::a_value_that_would_be_bent_is_refused_with_its_row` in the ingest crate's `check`.

**Cost.** Such texts now get a 400, also in a replay. A midnight with an offset is now taken.
