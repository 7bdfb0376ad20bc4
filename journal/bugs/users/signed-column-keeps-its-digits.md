# users/signed-column-keeps-its-digits

**Showed.** `CREATE TABLE u AS SELECT +p` gave the column the digits of `p`, so later rows were rounded. PostgreSQL gives it a plain `NUMERIC`.

**Cause.** The planner drops the sign before `declared_type` sees it, so the column passed for an uncomputed one.

**Fix.** The call that already keeps `+p` from being taken for a bare name now says that it stands for a sign.

**Test.** The case, and `scripts/writes.slt` in the node's `queries`.
