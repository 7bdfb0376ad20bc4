# sql/zone-ignored-where-a-date-meets-an-instant

An independent check found this before the feature was released.

**Showed.** After `SET TIME ZONE`, a date or a wall-clock time that met an instant in `IN (SELECT …)`, `USING` or a set operation was read in UTC.

**Cause.** Those steps made a typer of their own, without the session's clock.

**Fix.** They get the clock, and so does a recursive query. `USING` of a wall-clock time on the left is refused outside UTC, since it would change that side's own column.

**Test.** `postgres::zones::a_date_is_local_midnight_wherever_it_meets_an_instant`.
