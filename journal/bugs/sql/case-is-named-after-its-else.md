# sql/case-is-named-after-its-else

**Showed.** `SELECT CASE WHEN tag = 'a' THEN -id ELSE id END FROM readings ORDER BY id LIMIT 2` gives −1 and 2 instead of −4 and −1.
PostgreSQL calls that column `id`, and sorts by it.

**Cause.** Every `CASE` was called "case".

**Fix.** Columns are named by PostgreSQL's rule, in which the name of a column or a function shows through a cast, a subscript and the
`ELSE` of a `CASE`.
So that such a query can still be sorted by the input column, `syntax/sorting.rs` keeps the two names apart below the sort.

**Test.** `script::meaning` in the `queries` suite of `tallyfold-node`.

**Cost.** Some default headers change: those of such a `CASE`, of a subscript, of two casts in a row, of `substr`, `overlay`, a row, and
`trim` of one end.
