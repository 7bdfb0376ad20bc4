# feeds/load-passes-over-a-zone-in-lower-case

**Found by** an independent check of `load`.

**Showed.** `02:30 europe/berlin` always got the later hour, so a keyed table kept 4 of 6 rows.

**Cause.** The quick search for zones wanted a capital after the slash.

**Fix.** Any letter will do. Files with paths or URLs now take the slower way of reading too.

**Test.** `load::exports::a_times_own_zone_is_read_exactly_or_refused` in `end_to_end`.
