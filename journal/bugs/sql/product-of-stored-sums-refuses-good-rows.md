# sql/product-of-stored-sums-refuses-good-rows

**Found by** [an independent check of typing](../../checks/fifth-check-of-typing-and-the-store.md).

**Showed.** In a table of sums from `CREATE TABLE AS` with `CHECK (a * b > 0)`, the row (0.3333333, 0.6666667) is a `bad_row`. `round(a * b, 2)` gives `overflow`, as does a view of `sum(a * b)`. Release 0.6 takes the row and answers, also during an upgrade.

**Cause.** [Such a product fails](../promises/product-of-stored-sums-loses-digits.md) whenever it has a digit beyond its places, even if it is only compared or rounded.

**Fix.** Where the product is directly rounded, or compared with a number of fewer places, it is rounded to odd: cut, and given an odd last digit. It then lies on the same side as the true product of every number with two places fewer, so the result is exact. Products that did not fail keep their values and types, and so stored views keep their meaning. The call's last argument asks for this, so fragments need no new function.

A plain `NUMERIC` product has only 18 whole digits, and would have refused large sums that pass. A product that is shown or summed, as in `sum(a * b)`, still fails where it would lose a digit, and says to cast a factor. So does one in a list, a cast or a further product, or one that is compared with a stored sum. An independent check found that the manual promised more, and it now names the forms that pass.

**Test.** The case, and `writes.slt`.
