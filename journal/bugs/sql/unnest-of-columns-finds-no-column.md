# sql/unnest-of-columns-finds-no-column

**Showed.** An independent comparison with PostgreSQL got 42703 for `FROM phases p, unnest(ARRAY[p.l1, p.l2])`.

**Cause.** DataFusion plans the items of an array in an empty context. For the same reason, a subquery in an array read a table in place of the `WITH` query of that name, which was a wrong answer.

**Fix.** An array is planned as a call of `make_array`. `LATERAL unnest` is the same as `unnest`.

**Test.** The case, and `cases/queries.txt` in the tests of `sql`.

**Cost.** None.
