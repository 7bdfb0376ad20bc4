# sql/recursion-rounds-a-stored-sums-square

**Found by** an independent check of the clients.

**Showed.** The square of a stored sum that a recursive query had divided was 1e-11, and not 9.759376e-12.

**Cause.** The column was traced to the stored sum, whose places were taken for those of every round.

**Fix.** [Such a product fails](../promises/product-of-stored-sums-loses-digits.md) where it would drop a digit. The query needs a cast of one factor.

**Test.** The case.
