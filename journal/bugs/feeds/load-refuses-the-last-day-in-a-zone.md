# feeds/load-refuses-the-last-day-in-a-zone

**Found by** an independent check of the connectors.

**Showed.** `9999-12-31` was refused under `--zone`.

**Cause.** The library's instants end before that day.

**Fix.** The zone gives only the offset of a wall clock, for text and Parquet alike. A time that would lie in the year 10000 in UTC has [its own fix](load-refuses-the-last-minute-in-the-west.md).

**Test.** The case, and `load::exports::a_times_own_zone_is_read_exactly_or_refused` in `end_to_end`.
