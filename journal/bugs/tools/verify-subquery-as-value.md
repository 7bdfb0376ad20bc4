# tools/verify-subquery-as-value

**Showed.** `verify` called the right answer to `WHERE g = 0 OR n NOT IN (SELECT …)` a mismatch when the subquery had a NULL. With `IN (SELECT …)` or `EXISTS` in the select list or under an aggregate, it ended with "not supported".

**Cause.** The recomputation left these to DataFusion, which runs them only as conditions, and in most forms gives false where SQL gives NULL.

**Fix.** Where they stand for a value, or their NULL could show, they are written as their definitions, in counts of the subquery's rows. If that cannot be planned, the query is run as before only where no NULL could show.

**Test.** `not_in_is_unknown_beside_a_null` and `in_and_exists_may_stand_for_values`, in the tests of `verify`.

**Cost.** Such a subquery is run up to three times.

**Attack.** An independent check put some 70 more forms to it, and got wrong verdicts in three ways. A `NOT IN` that could not be counted, or stood in a join's `ON`, took unknown for false.
A value of `IN` or `EXISTS` over a total that reads the row at hand lacked that total where nothing matched. And when a query was tried again with its filters pushed down, a condition on the outer row could read an inner table of the same name.
All three now end with `this query cannot be verified`, as does every plan that cannot be made: `a_subquery_that_cannot_be_recomputed_gets_no_verdict`. The safe forms keep their verdicts: `a_condition_that_drops_false_and_unknown_alike_may_read_the_row_in_any_way`.
A second check gave `verify` some 2,600 generated queries on real processes, most of them nested subqueries over NULLs and an empty table, each also answered by PostgreSQL. It called no right answer wrong, and refused 4%.
One refused form was not listed, and now is: a subquery that selects a column of the row at hand.

**Left.** Those refusals, which [the reference](../../../docs/sql.md) lists. Such a `NOT IN` is refused even if its rows have no NULL. Running the subquery once for each row would give them verdicts, and was not tried.
