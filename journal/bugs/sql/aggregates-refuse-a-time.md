# sql/aggregates-refuse-a-time

**Showed.** An independent comparison with PostgreSQL got 42601 for `count(DISTINCT …)`, `mode` and `arg_max` of a `TIME`.

**Cause.** Only `min` and `max` converted it to a type that states hold.

**Fix.** Every aggregate takes a `TIME` as its text, which sorts as it does, and the result is converted back.

**Test.** The case, and `cases/queries.txt` in the tests of `sql`.

**Cost.** None.
