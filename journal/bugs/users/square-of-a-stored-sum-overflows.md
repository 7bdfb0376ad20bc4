# users/square-of-a-stored-sum-overflows

**Open.** A narrower column would round later rows, and a product with fewer places would change the columns that views have stored.

**Showed.** An independent check stored a sum of 2e9 by `CREATE TABLE AS`. Its square failed with 22003.

**Cause.** [Such a column is a plain `NUMERIC`](computed-column-rounds-later-rows.md), and the product of two keeps 20 places and 18 digits before them.

**Way out.** Cast the sum to `DECIMAL(38,0)`.

**Test.** The case.
