# sql/product-of-stored-sums-refuses-good-rows

**Found by** [an independent check of typing](../../checks/fifth-check-of-typing-and-the-store.md).

**Showed.** In a table of sums from `CREATE TABLE AS` with `CHECK (a * b > 0)`, the row (0.3333333, 0.6666667) is a `bad_row`. `round(a * b, 2)` gives `overflow`, as does a view of `sum(a * b)`. Release 0.6 takes the row and answers, also during an upgrade.

**Cause.** [Such a product fails](../promises/product-of-stored-sums-loses-digits.md) whenever it has a digit beyond its places, even if it is only compared or rounded.

**Fix.** It is open. That fix stays, since a product that is silently 0 is worse than an error. Two ways were judged by reading. A plain `NUMERIC` product under `round` and in checks has only 18 whole digits, and so would refuse large sums that pass today. Comparing and rounding in 256 bits is right, but needs new functions in fragments, which wait for a version.

**Test.** The case, which is expected to fail.
