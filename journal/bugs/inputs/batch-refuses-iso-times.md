# inputs/batch-refuses-iso-times

**Showed.** A batch refused 16 of 23 spellings that PostgreSQL reads, such as `2026-01-01T00:30+01:00`, `CEST`, and `Europe/Berlin` in the repeated hour.

**Cause.** Batches used Arrow's parser and its database of zones, and SQL and `COPY` had their own.

**Fix.** SQL's parser has moved to `model/src/time`, and allocates nothing for the usual spellings. A retry is recognised by the digest of its values, so three edges at which Arrow's parser differs are kept for batches:
half a microsecond goes to the later one, an offset may reach 23:59, and `23:59:60.5` is a time.

**What changes all the same.** The two databases were compared at noon on the 15th of each month from 1850 to 2029, and of 2050. A text that *names* one of these zones, or another name of it, now gives SQL's instant:

| zone | years |
| --- | --- |
| Casablanca, El Aaiun, Edmonton, Inuvik, Vancouver, Winnipeg | from 2026 |
| Havana | 2026 and 2027 |
| Tijuana | 1953 to 1975 |
| `EST5EDT`, `CST6CDT`, `MST7MDT`, `PST8PDT` | until 1966 |

Such a batch that was saved before gets a 409 when it is sent again. To keep the older rules would have stored those places' readings an hour off for good.

**Test.** `times` in the `check` suite of `tallyfold-ingest` holds over 4,000 spellings to Arrow's parser.
