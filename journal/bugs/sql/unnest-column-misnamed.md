# sql/unnest-column-misnamed

**Showed.** In `EXISTS (SELECT 1 FROM unnest(ARRAY[1]) n WHERE n = 2)`, `n` was a column of the outer query, so a row was kept that PostgreSQL drops. And asyncpg could never run `SELECT * FROM unnest($1::text[])`: its column had another name for each value.

**Cause.** The one column of a function in `FROM` is called what the function is, but `unnest` was left out of that rule. Its column was named after the text of its argument.

**Fix.** The column of an `unnest` of one list has its alias, or else the name `unnest`.

**Test.** Three lines with `FROM unnest` in `dialect/cases.txt`, of `dialect` in `queries`.

**Cost.** Such a column has its new name in an older view too. As in PostgreSQL, two `unnest`s in one `FROM` need aliases, and a column beside one that has its name must be qualified.

**Attack.** An independent check put `unnest` into generated joins, subqueries and keys, with and without aliases. It got no wrong answer. The fix also mends `unnest(…) a NATURAL JOIN t`, which had matched on nothing. That column is now shared, so if a third table is joined it may need its table's name, like any other. [Other default names](default-names-differ.md) were wrong.
