# sql/near-miss-taken-for-a-boundary

It came with the fix of [arithmetic-misses-a-half](arithmetic-misses-a-half.md).

**Showed.** `round(avg(x) * 1, 2)` of 0.004999999999999999 gave 0.01, `ceil(log(2, 35184372088833))` gave 45, and `ceil(sqrt(900000000000001.0))` gave 30000000. The true values are 0, 46 and 30000001. The code before that fix had the first two right.

**Cause.** A computed value was moved by about its last three bits before it was rounded. A double does not say whether those bits are an error or the truth.

**Tried.** Leaving the results of these functions unmoved was worked out in doubles, and brings back commoner errors. Of the 301 powers of 2 to 16 below 2^53, `log` misses the whole number for 41, so `floor(log(5, 125))` would be 2.
Moved, it hits them all, and the least of them whose successor it gets wrong has 14 digits. `round(sqrt(0.001225), 2)` would be 0.03. So the nudge stayed for a while, since the old bug was worse: it took readings of three digits, and this one about fifteen.

**Fix.** These values are [computed to 35 decimal digits](../../numerics.md), and nothing is moved.

**Test.** `dialect/cases.txt` in the `queries` suite, and `numeric` in the `summary` suite.
