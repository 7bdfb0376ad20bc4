# safety/wide-rewrite-passes-memory

**Found by.** An independent check of safety.

**Showed.** `UPDATE t SET s = repeat('x', 100000)` on 300,000 rows took a node past its memory.

**Cause.** The guess that the write copied its pages outside any budget was wrong. The node grew within a second, before its first page. By reading, the worker's sorter spelled out a long constant for all the rows of a slice at once.

**Fix.** The sorter takes such rows 1 MiB at a time. That came back with the fixes in [unreleased-work.md](../../unreleased-work.md). A release build then peaked at 148 MiB, where 02dc40cf passed 1,280.

**Test.** Its case, and `a_long_constant_is_spelled_out_for_a_few_rows_at_a_time` in `tallyfold-query`.

**Cost.** None.
