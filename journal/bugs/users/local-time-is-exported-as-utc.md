# users/local-time-is-exported-as-utc

**Found by** an independent check that used the product as an analyst does.

**Showed.** 12:00 in Zurich was written as `12:00:00Z` in JSON, CSV, the shell and the console. In Arrow it was the instants that lacked their zone.

**Cause.** The writers went by a column's type in the plan, which holds both kinds alike.

**Fix.** The rows are given their kinds once, before any writer: an instant is in UTC, and a wall-clock time has no zone, also within arrays and records. The latter is of the type `TIMESTAMP WITHOUT TIME ZONE` and has no `Z`, and the console's chart does not call it UTC. No value is copied. It costs readers that took the `Z`, or Arrow's missing zone, for granted a change.

**Test.** The case, and `a_time_keeps_its_kind_in_every_format` in `end_to_end/answers.rs`.
