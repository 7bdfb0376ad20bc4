# txn/copy-saves-the-end-mark

**Showed.** In a `COPY` of text, a last line `a\.` was saved as `a.`. PostgreSQL 15 ends the data there and saves `a`, and refuses the mark within a line.

**Cause.** The mark was known only on a line of its own, and was otherwise an escaped full stop.

**Fix.** Anywhere else it is refused.

**Test.** `a_bad_row_is_named` in `postgres/src/copy/read.rs`.

**Cost.** None.

**Attack.** Through `psql`, the mark still ends the data before LF, CRLF or nothing. `\\.`, `\056` and `\.` within a line of CSV are values, and what `COPY TO` writes of them is read back. A value that spells a full stop as `\.` is refused, as PostgreSQL never saves it so.
