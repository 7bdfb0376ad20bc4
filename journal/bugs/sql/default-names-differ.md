# sql/default-names-differ

**Showed.** In `EXISTS (SELECT 1 FROM (SELECT (SELECT 1 a UNION SELECT 1)) x WHERE a = 1)`, `a` was an outer column. `(SELECT 1::smallint) x NATURAL JOIN (SELECT 2::int2) y` matched on nothing.

**Cause.** A subquery that stands for a value had no name if it was a set operation or began with `*`. A cast had the name of its type as it was written, with few exceptions.

**Fix.** Both have PostgreSQL's names.

**Test.** Four lines of "Names that meet" in `dialect/cases.txt`, of `dialect` in `queries`.

**Cost.** Such a column has its new name in an older view too, such as `bool` for `boolean`.

**Attack.** An independent check opened a folder with older views, plain and materialized. They gave the same rows, under PostgreSQL's names. A view that reads such a column of another by its old name, such as `"boolean"`, is refused until it is made anew.
