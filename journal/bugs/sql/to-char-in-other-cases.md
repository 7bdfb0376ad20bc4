# sql/to-char-in-other-cases

**Showed.** `to_char(ts, 'yyyy-mm-dd')`, `'Month'`, `'Day'`, `'MON'` and `'FMDD'` were refused.

**Cause.** Only patterns that chrono writes in the same way were known.

**Fix.** Numbers may be written in lower case, and a name takes its pattern's case and PostgreSQL's padding.

**Test.** `dialect/cases.txt` in the `queries` suite of `tallyfold-node`, which PostgreSQL is held to as well.

**Cost.** None.

**Attack.** An independent check tried over 400 patterns and pairs of them in mixed cases. Each gave PostgreSQL's text or an error.
