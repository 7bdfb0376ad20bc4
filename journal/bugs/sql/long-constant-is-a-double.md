# sql/long-constant-is-a-double

**Showed.** `cost < 0.1000000000000000055511151231257827021181583404541015625`, which is what a driver sends for a decimal that was made
from a double, missed the rows with 0.10. `12345678901234567890.12345678901234567890123::numeric(30,5)` kept 15 digits. In quotes, such a
constant was cut short, and `'1e-50'` was 0.

**Cause.** A constant of over 38 digits was read as a double, or in quotes without its last digits.

**Fix.** `decimal::shortened` keeps 38 digits, of which the last is never 0 or 5 if any were dropped. The result compares with any shorter
decimal, and rounds to one, as the whole number would. Only a constant that is too large or too small for that is still a double.

**Test.** `dialect/cases.txt` in the `queries` suite of `tallyfold-node`, which PostgreSQL is held to as well.

**Cost.** A result with such a constant has its places, and so may overflow where the double did not.

**Attack.** An independent check found that this cost was high: `kwh * 3.14159…` with 50 digits overflowed from 10 on, and so did a view of
it that was made before the fix. An operand of arithmetic, `CASE`, `coalesce`, `greatest`, `least` or `sum` now keeps 20 places, or 20 digits
if it is small, which is more than the double had (`dialect/cases.txt`). Rollups of such views are built anew, as decimals. Beside a large number
in `VALUES` or `UNION`, or behind another function, it still overflows. Two constants that differ only after 38 digits are equal.

A further check of long constants beside decimals and doubles, and in `coalesce`, got no wrong answer.
