# sql/in-list-of-case

**Showed.** `DELETE FROM readings WHERE meter NOT IN (CASE WHEN id > 4 THEN 3 ELSE id END, 2)` removes a row that does not match. `1 IN
(nullif(a, 4), nullif(b, 4))` finds none of 3 rows. A `coalesce` of three values goes wrong too.

**Cause.** DataFusion tries a list on no rows, and takes an item for a constant if it then gives one value, as a `CASE` does.

**Fix.** A list holds only literals, and every other item is compared by `=`. Typing does that, and so does compiling, since a waiting
`DELETE` is stored as an expression. Rows that an earlier version has already erased stay lost.

**Test.** `script::meaning` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
