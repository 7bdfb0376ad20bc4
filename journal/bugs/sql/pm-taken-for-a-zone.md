# sql/pm-taken-for-a-zone

**Showed.** `COPY` saved `2024-01-31 03:00:00 PM+01` as 04:00 UTC, where PostgreSQL has 14:00. Constants and casts did the same, also with `AM` and `BC`. Batches refused it.

**Cause.** Any letters before an offset made a zone as POSIX writes it, whose sign is the opposite.

**Fix.** After a time, those letters must name a zone, as in `UTC+1`. Others are an error, as `PM` alone always was.

**Test.** `answers::time`, in the tests of `sql`.

**Cost.** A made-up name such as `foo+1` is refused there, also in an older view. `AT TIME ZONE` still takes it.
