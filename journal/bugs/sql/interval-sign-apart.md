# sql/interval-sign-apart

**Showed.** `date_trunc('month', ts) + interval '1 month - 1 day'`, the usual way to a month's last day, was refused as no valid interval.

**Cause.** A number had to follow its sign at once.

**Fix.** Spaces may stand between them, as in PostgreSQL.

**Test.** `dialect/cases.txt` in the `queries` suite of `tallyfold-node`, which PostgreSQL is held to as well.

**Cost.** None.

**Attack.** An independent check found no interval that is read otherwise than in PostgreSQL. `'- .5 hours'` and `'1 day- 1 hour'`, which it refuses, are read as they would be without the space.
