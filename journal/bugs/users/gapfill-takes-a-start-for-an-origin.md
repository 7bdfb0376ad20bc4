# users/gapfill-takes-a-start-for-an-origin

**Found by** an independent check of users' tasks.

**Showed.** A time as the third argument moved the buckets, where TimescaleDB takes it for the start.

**Cause.** Any third argument was handed to `time_bucket`, which reads a time as an origin.

**Fix.** A text that is no time is the zone, a time is the start, and anything else is an error. A query that meant an origin or an offset must shift its time instead.

**Test.** The case, and `answers::gaps`.
