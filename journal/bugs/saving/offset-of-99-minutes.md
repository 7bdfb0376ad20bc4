# saving/offset-of-99-minutes

**Showed.** A batch or a `COPY` saved `2026-01-01 10:00:00+05:99` as 03:21. `INSERT` and PostgreSQL refuse it.

**Cause.** Arrow's parser takes any two digits for the minutes of an offset.

**Fix.** Minutes from 60 up are a bad row.

**Test.** The table of spellings in `text_formats`, in the ingest crate's suite `check`.

**Cost.** The replay of a batch that an earlier version saved with such a time gets a 400.
