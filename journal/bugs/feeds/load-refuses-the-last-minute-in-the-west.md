# feeds/load-refuses-the-last-minute-in-the-west

**Found by** an independent check of the fixes to `load`.

**Showed.** `9999-12-31 23:59`, which stands for "for ever", was refused under `--zone America/New_York`.

**Cause.** That instant lies in the year 10000, which no `TIMESTAMP` holds.

**Fix.** It becomes the last instant of 9999, which is the nearest and keeps the order. `0001-01-01` in the east likewise becomes the first. Reading it as UTC would put it before earlier times of its day. At first all times that a zone moves out became that instant, so two rows of the last hours could get one key. Now only the last minute and the first instant do, and the others are refused.

**Test.** The case, and `load::exports::a_times_own_zone_is_read_exactly_or_refused` in `end_to_end`.
