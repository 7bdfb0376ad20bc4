# sql/insert-rounds-avg

**Showed.** `INSERT INTO means SELECT meter, avg(kwh) …` into an `INT` column stores 2 for 2.5 and 0 for 0.5; PostgreSQL stores 3 and 1, and
so does `avg(kwh)::int` here. An instant inserted into a `TEXT` column loses its `+00`. txn/insert-rounds-average has the same cause.

**Cause.** `INSERT` converted finished arrays, which no longer know that a double stands for a `NUMERIC`, or a timestamp for an instant.

**Fix.** The query itself makes those two conversions, by `round` and by a cast to text. An instant among constant `VALUES` goes to the
planner. Rows that are already stored stay as they are.

**Test.** `script::meaning` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
