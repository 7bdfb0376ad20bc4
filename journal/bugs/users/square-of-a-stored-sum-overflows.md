# users/square-of-a-stored-sum-overflows

**Showed.** An independent check stored a sum of 2e9 by `CREATE TABLE AS`. Its square failed with 22003.

**Cause.** [Such a column is a plain `NUMERIC`](computed-column-rounds-later-rows.md), and the product of two keeps 20 places and 18 digits before them.

**First attempt.** All such products were given 16 places. The square of 2e9 was then right, and that of 2e11 overflowed all the same. A lasting view of `sum(a * b)` from `02dc40cf`, which held 2.00000000050000000003, could no longer be read, and to convert its states would round that number.
No 38 digits hold both that value and the square, and a column's type must be chosen before its values are seen. So it takes wider decimals, in expressions, states and both protocols.

**Also weighed.** A product in the 35 digits of a mean would be shown as a double, so exact products of plain `NUMERIC` columns would lose digits. A second plan after the overflow would change a prepared statement's types, and cannot help once rows have been sent. A 256-bit result alone would leave `sum(a * b)` as it is. Each swaps a clear error for something worse, or mends too little.

**Fix.** The column stays a plain `NUMERIC`, and the catalog notes the places that its sum had. [A pass before typing](../../../crates/sql/src/typing/stored_sums.rs) follows those through subqueries, aggregates and arithmetic, and gives a product of two such values their places together, and at least 12. That leaves 26 whole digits, and rounds nothing that was stored.
Only columns that are made under version 12 have the note, so no stored view changes its type. To mark them by an odd precision such as `DECIMAL(37,16)` would have needed no field, but somebody may have declared that.

**Cost.** If later rows have more places, their product is rounded at the twelfth and not the twentieth. For sums from 10,000 on, that is less than what the column's own 16 places lose.
Declared columns of plain `NUMERIC`, and tables of earlier releases, keep the documented rule of 20 places.

**Test.** The case, and the end of `writes.slt` in the node's `queries`.
