# txn/jdbc-set-date

**Showed.** JDBC's `setDate` sends `2026-03-01 +01`, which was no valid `DATE`.

**Cause.** A zone was read only after a time of day.

**Fix.** A date with only a zone is midnight in that zone.

**Test.** `postgres::sessions::a_date_may_come_with_a_zone` in `end_to_end`.

**Cost.** None.
