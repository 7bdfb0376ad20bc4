# Exact states: sums that no tree can change

## The problem

An exact statistic must equal a recomputation on one machine, whatever the number of nodes, the shape of the merge tree and the
order in which partials arrive. Floating-point addition is not associative, so the textbook states fail that. In the research
before the design, merging (mean, M2) as doubles gave 1,995 different variances in 2,000 orders. ClickHouse's `varPop` of
300,000 rows of 10⁹ + {0, 1, 2} gives 0 where the answer is 2/3, as `crates/workload/scripts/clickhouse variance` shows.

## What we keep

n, Σx and Σx², with no rounding at all. Mean and variance are then fractions of big integers, which are rounded once, to nearest
and ties to even. Subnormal results are rounded once too, and a sum may pass through 10³⁰⁸ as long as it comes back.

| values | options | chosen |
| --- | --- | --- |
| integers, decimals of up to 18 digits | `i128` with overflow checks; a big integer; a fixed width | 192 bits, which 2⁶³ squares cannot fill |
| longer decimals | the same | 320 bits, likewise |
| doubles | compensated sums, which still depend on the order; `xsum`, which cannot merge; `bitrep`, 281 B a sum (both from the earlier research) | our own superaccumulator, which holds only the 32-bit bins that the data touches. Values of like magnitude [now stay out of it](many-groups.md#rows) |

A check in the loop would make *whether a query fails* depend on the order of the rows. With room for everything, only a final
result can be too large, and that is the same on every tree.

On the wire all three are a mantissa and an exponent, coded by column over the groups of a partial. Σx² travels as its excess
over (Σx)²/n. For a group of one row that is zero, so the moments of single rows cost what the values would.

## Measured

`cargo run --release -p tallyfold-summary --example speed`, on one core of a busy 32-core machine: lognormal readings, 2% NULL.
Byte budgets are tests, in `crates/summary/tests/summary/wire.rs`.

| n, Σx and Σx² of | `DECIMAL(12,3)` | `DOUBLE PRECISION` |
| --- | --- | --- |
| a row, groups in runs of 200 | 5.0 ns | 12.1 ns |
| a row, groups mixed | 8.3 ns | 14.0 ns |
| merging 2,400 groups | under 0.1 ms | under 0.1 ms |
| finishing 2,400 variances | 0.5 ms | 1.4 ms |
| a group of 2,000 rows on the wire | 6.2 B | 26.5 B |
| a group of one row on the wire | 1.3 B | not measured |

In memory a group's count takes 8 B, its sum 40 B and its moments 64 B; doubles add 16 B for each bin.

## How we know

Results are compared bit for bit with big rationals, by the two-pass definition of variance: for subnormals, for squares that are
subnormal or near the top, for the whole range of exponents at once, and for short mantissas, which make ties. Leaving out the
remainder that breaks a tie fails those tests. States are doubled up to 2⁶² rows of extreme values, and must finish unchanged.

## Choices at the edges

- NaN and the infinities are two flags beside the total, and finish as in PostgreSQL.
- PostgreSQL's `min` of 0 and -0 is whichever came last. Here -0 is the lesser, so the bits do not depend on the order.
- A sum that is zero is 0, even if every value was -0. PostgreSQL gives -0 there.
- If a variance is too large for a double, so is its standard deviation, as in PostgreSQL. One too small becomes 0.

## Exact percentiles

A histogram of values. The narrow range in which measurements crowd is an array of counters; the rest is a list that is sorted
each time it doubles. A reading costs 4.3 ns, against 49 ns for doubles that are all different and so all go through the list.
The first version sorted that list to finish: 13 ms for 2,400 medians. Selecting, on the side where the rank falls, takes 3 ms.
