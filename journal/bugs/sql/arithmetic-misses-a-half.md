# sql/arithmetic-misses-a-half

**Showed.** `round(avg(kwh) / 10, 2)` gave 3.45 for a mean of 34.55, and `round(round(avg(kwh), 3) * 0.35, 2)` gave 0.24 for 0.7. PostgreSQL gives
3.46 and 0.25. `floor(avg(kwh) * 100)` gave 3454, and `ceil` of a mean of −0.5 gave `-0`. In groups of a few readings, up to one row in eight was off.

**Cause.** Those values are doubles here and `NUMERIC` there. The mean is rounded once, but arithmetic on it rounds again, and may end just short of
the half or the whole number that it stands for.

**Fix.** `typing/rounding.rs` tells such computed values from the others. Before `round`, `trunc`, `floor`, `ceil` or a cast to an integer, they are moved by
about their last three bits, and never by more than a millionth of the last place that is kept. A plain mean and a true double are not moved.

**Test.** `dialect/cases.txt` in the `queries` suite of `tallyfold-node`, which PostgreSQL is held to as well.

**Cost.** The rounded expression stands twice in the plan, so each such rounding inside another doubles its size. Beyond 200 nodes, which is about three of them, or 20 for the places, the value is not moved.
A materialized view that has one over its rows is backfilled again.

**Left.** These are the listed differences of precision. A difference of nearly equal values may be off by more bits than that. And where PostgreSQL's own quotient falls short, as in
`trunc(avg(n) * 30)` for a mean of 26/15, it gives 51 and the answer here is the true 52.

**Attack.** An independent check asked 58 roundings of 1,500 groups each, and some 50 statements at the edges, of PostgreSQL, the release before and this one. It found three new bugs, which are mended and in `cases.txt`.
A value that had been moved passed for a true double, so a rounding around its rounding took halves to the even side: `round(round(avg(x) * 2, 1))` was 2 for 2.5, and one row in 14 was off. Kinds are now found before anything is moved.
Only then did nested roundings really double a plan, and twenty columns of six each timed out in a debug build, so the limit fell from 1,000 nodes to 200.
The last bits of a value under 1e-308 underflowed, so `round(exp(-730.0), 2)` was an error; such a value is no longer moved. And `floor(log(99999999999999.0))` became 14; a logarithm or `exp` of an exact value is no longer moved.
Bills from `sum`, and all true doubles, were rounded as before. About 670 rows came to agree with PostgreSQL, and 35 ceased to. In those that were looked at, its own mean is cut short and the answer here is the true one.
A value that misses a boundary only past its 15th digit, such as `avg(x) * 1` of 0.004999999999999999, is now taken for the boundary. That is [a bug of its own](near-miss-taken-for-a-boundary.md).
A folder of the release before kept the rows that its waiting `DELETE` had left, its materialized views gave the new roundings, and `verify` agreed.

A second, short check read those mends, and asked some 20 roundings of NULLs, zeros, negative values, 1.7e308 and 2^53 − 1, with places that are negative, NULL, huge or from a column. It found only one more near miss, of `sqrt`.
