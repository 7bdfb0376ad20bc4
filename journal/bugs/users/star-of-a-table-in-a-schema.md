# users/star-of-a-table-in-a-schema

**Showed.** An independent check with a data team's tools got 42601 for `SELECT customers.* FROM public.customers`, as dbt writes it.

**Cause.** DataFusion finds a star's table only by its whole name.

**Fix.** A star is given the name that its table has in `FROM`.

**Test.** The case, and `cases/queries.txt` in the tests of `sql`.

**Cost.** None.
