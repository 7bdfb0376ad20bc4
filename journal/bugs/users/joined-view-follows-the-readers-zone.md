# users/joined-view-follows-the-readers-zone

**Found by** an independent check of a data team's tools against PostgreSQL.

**Showed.** A materialized view with a join gave other days to a session in Tokyo than to one in UTC.

**Cause.** It is kept as a plain view, and was read by a plain view's clock.

**Fix.** The view's own `is_materialized` chooses the clock, when it is made and when it is read. The arguments of a `generate_series` within any view, which are evaluated before typing, now use that clock too.

**Test.** `a_materialized_view_is_in_utc_however_it_is_kept` in `end_to_end`.

**Cost.** Outside UTC such a view is refused if it depends on the session's zone, as other materialized views are.
