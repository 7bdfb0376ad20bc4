# review/load-reads-shanghai-as-chicago

**Found by** an independent review of the code and the documents.

**Showed.** `12:00 CST` under `--zone Asia/Shanghai` was saved 14 hours late.

**Cause.** An abbreviation overruled the zone, and had one meaning.

**Fix.** Beside `--zone`, an abbreviation must be UTC's or one that the zone shows at that time. A file of several zones leaves the flag out.

**Test.** The case, and `load::exports::a_times_own_zone_is_read_exactly_or_refused` in `end_to_end`.
