# sql/series-made-for-filtered-rows

**Showed.** An independent comparison with PostgreSQL got "the step must not be zero" for a row that the `WHERE` drops.

**Cause.** The series was made for all outer rows, below the filter.

**Fix.** Conditions on the outer rows alone are also applied before it.

**Test.** The case, and `cases/queries.txt` in the tests of `sql`.

**Cost.** None.
