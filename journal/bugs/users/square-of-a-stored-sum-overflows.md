# users/square-of-a-stored-sum-overflows

**Open.** A narrower column would round later rows, and a product with fewer places would change the columns that views have stored.

**Showed.** An independent check stored a sum of 2e9 by `CREATE TABLE AS`. Its square failed with 22003.

**Cause.** [Such a column is a plain `NUMERIC`](computed-column-rounds-later-rows.md), and the product of two keeps 20 places and 18 digits before them.

**Attempt.** Such products were given 16 places. The square of 2e9 was then right, and that of 2e11 overflowed all the same. A lasting view of `sum(a * b)` from `02dc40cf`, which held 2.00000000050000000003, could no longer be read, and to convert its states would round that number.
No 38 digits hold both that value and the square, and a column's type must be chosen before its values are seen. So it takes wider decimals, in expressions, states and both protocols.

**Also weighed.** A product in the 35 digits of a mean would be shown as a double, so exact products of plain `NUMERIC` columns would lose digits. A second plan after the overflow would change a prepared statement's types, and cannot help once rows have been sent. A 256-bit result alone would leave `sum(a * b)` as it is. Each swaps a clear error for something worse, or mends too little.

**Way out.** Cast the sum to `DECIMAL(38,0)`.

**Test.** The case.
