# query/range-starts-after-its-end

**Showed.** Over 20,000 rows, `sum(id) OVER (PARTITION BY k ORDER BY ts RANGE BETWEEN '1 month' PRECEDING AND '30 days' PRECEDING)` gave wrong
sums or met a bug. So did counts over `'1 day' PRECEDING AND '36 hours' PRECEDING`. An independent check found it against PostgreSQL.

**Cause.** DataFusion cannot work with a frame that starts after its end, and refuses one. But it compares intervals by their months first and
then by their days, so it let these pass, and the frame's length then went below zero.

**Fix.** Such a frame is refused unless its start is at or before its end even in the shortest months (`check_intervals`).

**Test.** `answers::what_follows_the_aggregate` in the `sql` suite.

**Cost.** Frames that PostgreSQL takes to be empty, always or after a short month, are refused, as is one within a day or two of that.
