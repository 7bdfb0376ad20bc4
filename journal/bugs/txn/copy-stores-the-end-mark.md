# txn/copy-stores-the-end-mark

**Showed.** A `COPY FROM` in text whose last line was `a⇥b\.` stored `b.`. PostgreSQL 15 stores `b`, and later versions refuse the line.

**Cause.** `\.` within a line was read as an escaped dot.

**Fix.** It is refused unless it has a line of its own.

**Test.** `a_bad_row_is_named` in `tallyfold-postgres`.

**Cost.** None.
