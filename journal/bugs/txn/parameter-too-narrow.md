# txn/parameter-too-narrow

**Showed.** `CASE … 0 ELSE kwh END >= $1` described `$1` as `BIGINT`, so asyncpg sent 2.7 as 2.

**Cause.** Types were taken from DataFusion's plan before our typing had run, and a cast won over every other use.

**Fix.** The statement is typed with a marked constant for each parameter, which gets the narrowest type that holds all that it is converted to.

**Test.** `postgres::drivers::a_parameter_is_told_a_type_that_holds_what_it_meets` in `end_to_end`.

**Cost.** Parameters in arithmetic and in calls now get a type too, as in PostgreSQL, where they were `text`.
