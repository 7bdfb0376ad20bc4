# users/signed-column-keeps-its-digits

**Open.**

**Showed.** `CREATE TABLE u AS SELECT +p` gives the column the digits of `p`, so later rows are rounded. PostgreSQL gives it a plain `NUMERIC`.

**Cause.** The planner drops the sign before `declared_type` sees it, so the column passes for an uncomputed one. A column of `USING` between two decimal types did the same, and is mended.

**Test.** The case, which is expected to fail.
