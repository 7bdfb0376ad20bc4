# clients/console-swaps-a-value-and-its-count

**Showed.** In an independent check of the clients, the console showed `approx_top_k` of feeder 71 with 30 rows as `[(30, 71)]`. So did `02dc40cf`. The eleventh field of a `ROW` stood third.

**Cause.** A record is a JSON object, whose members are sorted by name. The console printed them in that order, without their names.

**Fix.** It takes the order from the column's type, such as `RECORD(value INT, count BIGINT)[]`. The answer itself is unchanged.

**Test.** The case, and "the fields of a record keep their order" in `console.test.mjs`.
