# sql/arithmetic-misses-a-half

**Showed.** `round(avg(kwh) / 10, 2)` gave 3.45 for a mean of 34.55, and `round(round(avg(kwh), 3) * 0.35, 2)` gave 0.24 for 0.7. PostgreSQL gives
3.46 and 0.25. `floor(avg(kwh) * 100)` gave 3454, and `ceil` of a mean of −0.5 gave `-0`. In groups of a few readings, up to one row in eight was off.

**Cause.** Those values are doubles here and `NUMERIC` there. The mean is rounded once, but arithmetic on it rounds again, and may end just short of
the half or the whole number that it stands for.

**Fix.** `typing/rounding.rs` tells such computed values from the others. Before `round`, `trunc`, `floor`, `ceil` or a cast to an integer, they are moved by
about their last three bits, and never by more than a millionth of the last place that is kept. A plain mean and a true double are not moved.

**Test.** `dialect/cases.txt` in the `queries` suite of `tallyfold-node`, which PostgreSQL is held to as well.

**Cost.** The rounded expression stands twice in the plan, so each such rounding inside another doubles its size. Beyond 1,000 nodes, which is about six of them, the value is not moved.
A materialized view that has one over its rows is backfilled again.

**Left.** These are the listed differences of precision. A difference of nearly equal values may be off by more bits than that. And where PostgreSQL's own quotient falls short, as in
`trunc(avg(n) * 30)` for a mean of 26/15, it gives 51 and the answer here is the true 52.
