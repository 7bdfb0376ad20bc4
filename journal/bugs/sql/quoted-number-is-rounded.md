# sql/quoted-number-is-rounded

**Showed.** `'3.351' IN (SELECT cost …)` was true for 3.35, also with a parameter that has no type. `width_bucket('3.351', cost, …)` and
`ARRAY[cost] = '{3.351}'` read 3.35 too.

**Cause.** A quoted constant took the scale of the decimal that it met. These three places did not read it by its own digits first, as
comparisons do.

**Fix.** The first two do now. A quoted array with more places than the array that it meets is refused.

**Test.** `dialect/cases.txt` in the `queries` suite of `tallyfold-node`, which PostgreSQL is held to as well.

**Cost.** None.

**Attack.** An independent check tried `IN`, `NOT IN`, `ANY`, arrays and `width_bucket` with quoted numbers, and found no difference.
