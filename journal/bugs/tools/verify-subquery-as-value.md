# tools/verify-subquery-as-value

**Showed.** `verify` called the right answer to `WHERE g = 0 OR n NOT IN (SELECT …)` a mismatch when the subquery had a NULL. With `IN (SELECT …)` or `EXISTS` in the select list or under an aggregate, it ended with "not supported".

**Cause.** The recomputation left these to DataFusion, which runs them only as conditions, and in most forms gives false where SQL gives NULL.

**Fix.** Where they stand for a value, or their NULL could show, they are written as their definitions, in counts of the subquery's rows. If that cannot be planned, the query is run as before.

**Test.** `not_in_is_unknown_beside_a_null` and `in_and_exists_may_stand_for_values`, in the tests of `verify`.

**Cost.** Such a subquery is run up to three times.

**Open.** DataFusion cannot count a subquery that has a `LIMIT` and reads the row at hand, or reads it other than by `=`. As a value it still ends `verify` with an error, as does any `IN` or `EXISTS` in `ORDER BY` or a window, one whose operand a `CASE` keeps from failing, and `NOT IN (VALUES …)`.
As a condition it is still joined, so an unknown `IN` may there be taken for false. Running it once for each row would mend that, and was not tried.
`a_subquery_that_stands_for_a_value_may_read_the_row_in_any_way` is expected to fail.
