# Computing with means in decimals

## The problem

PostgreSQL gives the mean or variance of exact numbers, and a root, power or logarithm of a decimal, as `NUMERIC`. Here they were doubles. A bare mean was right, being the true value
rounded once. Arithmetic on it was not: `round(avg(today) - avg(yesterday), 3)` was one digit off for 111 of 1,000 meters. An earlier fix moved each computed value by its last three bits
before rounding. That cannot cover cancellation, and it made `ceil(log(2, 2^45 + 1))` 45.

A bare `avg` had to keep its type and bits, and JSON that had a number had to keep one, since a decimal is a string there.

## Options

Only the last was built. The others were worked out by hand.

| option | why not |
| --- | --- |
| A mean is a `DECIMAL(38, 16…20)`, like `sum / count` | It needs the least code. But `exp(-50.0)` would be 0, `power(2.0, 100)` and the variance of large `BIGINT`s would overflow, and all three worked before. |
| Decimals of any length, as bytes | No summary, sort key or wire form takes them, so `max(avg)`, grouping and broadcast joins would each need new code. |
| Exact fractions | Their bits are not in their order, and a root is no fraction. |
| 35 digits, with every quotient as long as fits | 10⅔ and 1⅙ then end at different places, so their difference misses 9.5, where PostgreSQL hits it. |
| The same, rounded to 28 digits before any comparison | That is the nudge again, twelve digits further out. |
| Quotients with exactly PostgreSQL's places | 16 places are too few to become the nearest double, so a mean that is both shown and compared would change its last bit. |
| **35 digits, and quotients with PostgreSQL's places plus twelve** | |

## The design

- **`Numeric`** (`summary/src/numeric`) packs a biased exponent and 35 digits into 38. The packed integers have the values' order and equality, so everything that sorts, groups, joins or sends a `DECIMAL(38,0)` works unchanged.
- **Only typing knows the type**, as with wall-clock times. Operators become functions of their own, and the last projection converts to doubles.
- **Twelve more places.** Two quotients end at the same place whenever they do in PostgreSQL. Digits that repeat after 1, 2, 3, 4, 6 or 12 places are cut at the same phase, which covers counts such as 24, 48, 96, 168 and 30.
  So `trunc(avg(n) * 30)` for 26/15 is now 51, as there. The nudge gave the true 52.
- **Sums of numerics need no new state.** Each is split into a `DECIMAL(38,20)` and a double that counts units of 10⁻³⁵, and the state of regressions keeps the exact totals of those pairs.
  A first idea kept the rest as a plain double. Its binary noise would have shown in ⅐ + ²⁄₇ + ⁴⁄₇.
- **`typing/uses.rs` keeps doubles where they serve.** A mean that is only shown or sorted by is finished as before, so the benchmark's queries have the fragments that they had. The terms of `avg(ln(kwh))` stay doubles unless the result is rounded or compared.
- `HAVING avg(x) > c` compares numerics, and still fetches only the groups that could pass.
- A bare standard deviation is the root of a rounded variance, which may differ from the true root in its last bit. Where a query both shows and computes with one, it is finished twice from one state.

## What went wrong on the way

The generated statements found that `rank() OVER (ORDER BY sqrt(x))` made a malformed fragment: the unbounded end of a `RANGE` is a NULL of the key's type, and it kept the type that only typing knows.

Those statements at first found nothing wrong with the release before either, in 1,310 that it answered: their values are binary fractions, which doubles hold. With means of values such as 131.305, 13 of 856 differ there, and none of 544 here.

## Left

- Rounded or compared roots and logarithms of a table's decimals are computed on large integers, once for each distinct value of a batch. `kwh::float8` asks for doubles. No release build was timed.
- A view with `sum(sqrt(kwh))` does not serve `round(sum(sqrt(kwh)), 2)`, which scans.
- `sum / count` keeps its 16 to 20 places, so it does not equal `avg` where the digits never end.
- Through `UNION`, `DISTINCT` or `max`, a standard deviation that is also computed with is shown as the true root.
