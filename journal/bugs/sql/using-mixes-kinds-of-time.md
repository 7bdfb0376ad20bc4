# sql/using-mixes-kinds-of-time

**Showed.** Gaps are filled by `generate_series(timestamp '…', …) hours(ts) LEFT JOIN readings USING (ts)`. Then `ts AT TIME ZONE
'Europe/Zurich'` converts the wrong way: 09:00+00 where PostgreSQL gives 11:00.

**Cause.** The shared column stayed the left side's wall-clock time, where PostgreSQL makes it an instant.

**Fix.** Such a query is typed with either kind. If both give the same plan, as when gaps are filled, it is answered. Otherwise it is
refused, with the advice to write `ON`.

**Test.** `script::meaning` in the `queries` suite of `tallyfold-node`.

**Cost.** Such a query is typed twice.
