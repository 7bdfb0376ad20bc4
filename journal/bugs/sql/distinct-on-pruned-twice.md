# sql/distinct-on-pruned-twice

**Showed.** `WHERE 7 IN (WITH q AS (SELECT DISTINCT ON (k) k, 7 AS c FROM …) SELECT c FROM q)` panicked in the sandbox. Generated statements
found it.

**Cause.** DataFusion looks for the columns of a `DISTINCT ON` in its input, by position. A check kept it from plans in which that input was
too narrow, but it prunes some subqueries twice, and the first time makes it so.

**Fix.** While columns are pruned, that input begins with as many constants as the step has columns. The check is gone, so such plans are
pruned like others.

**Test.** `script::subqueries` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
