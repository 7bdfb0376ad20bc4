# sql/pm-taken-for-a-zone

**Showed.** `COPY` saved `2024-01-31 03:00:00 PM+01` as 04:00 UTC, where PostgreSQL has 14:00. Constants and casts did the same, also with `AM` and `BC`. Batches refused it.

**Cause.** Any letters before an offset made a zone as POSIX writes it, whose sign is the opposite.

**Fix.** After a time, those letters must name a zone, as in `UTC+1`. Others are an error, as `PM` alone always was.

**Test.** `answers::time`, in the tests of `sql`.

**Cost.** A made-up name such as `foo+1` is refused there, also in an older view. `AT TIME ZONE` still takes it.

**Attack.** An independent check compared some 150 spellings of zones, times, dates, intervals and numbers with PostgreSQL, and none was read as another value. `MSK-3` is among the names now refused: write `+03`.
Times with `AM` or `PM` stay an error, like all that is not ISO 8601. A batch rounds half a microsecond to the later time, and SQL to the even one. That stays, since a replayed batch must give the same rows, and [the reference](../../../docs/http.md) now says so.
