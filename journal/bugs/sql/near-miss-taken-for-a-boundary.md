# sql/near-miss-taken-for-a-boundary

**Open.** It came with the fix of [arithmetic-misses-a-half](arithmetic-misses-a-half.md).

**Showed.** `round(avg(x) * 1, 2)` of 0.004999999999999999 gives 0.01, `ceil(log(2, 35184372088833))` gives 45, and `ceil(sqrt(900000000000001.0))` gives 30000000. The true values are 0, 46 and 30000001. The code before that fix had the first two right.

**Cause.** A computed value is moved by about its last three bits before it is rounded. A double does not say whether those bits are an error or the truth.

**Tried.** Leaving the results of these functions unmoved was worked out in doubles, and brings back commoner errors. Of the 301 powers of 2 to 16 below 2^53, `log` misses the whole number for 41, so `floor(log(5, 125))` would be 2.
Moved, it hits them all, and the least of them whose successor it gets wrong has 14 digits. `round(sqrt(0.001225), 2)` would be 0.03, and `cases.txt` has the same for `power`. `exp` and `ln` of an exact value are not moved as it is.
So the fix stays, since the old bug was worse: it took readings of three digits, and this one takes about fifteen. To mend both, these values would have to be computed as decimals of any length.

**Test.** `open_bugs::a_mean_just_under_a_half_is_rounded_down` and `a_logarithm_just_over_a_whole_number_is_rounded_up`, in the `queries` suite of `tallyfold-node`, are expected to fail.
