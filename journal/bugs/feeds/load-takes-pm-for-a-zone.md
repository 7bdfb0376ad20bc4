# feeds/load-takes-pm-for-a-zone

**Found by** an independent check of the connectors.

**Showed.** `01:15:00 PM-05:00` lost twelve hours under `--utc-plus east`.

**Cause.** Any letters before the sign were dropped as a zone's name.

**Fix.** `AM` and `PM` are read before an offset or a zone. Only UTC's names may precede an offset; others need `--time-format`.

**Test.** The case, and `load::exports::a_times_own_zone_is_read_exactly_or_refused` in `end_to_end`.
