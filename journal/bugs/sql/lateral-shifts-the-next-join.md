# sql/lateral-shifts-the-next-join

**Showed.** Groups are joined to a `LATERAL` subquery and then to `parent`, and the statement has a scalar subquery anywhere. `parent.meter`
then shows the lateral side's hidden key: 1, 2, NULL instead of 2, 1, 1. If the two columns' names differ, the error is internal.

**Cause.** DataFusion adds the matched columns to a lateral join's output, and does not always tell the steps above.

**Fix.** A projection of the declared columns stands straight above each lateral join. The keys of `JOIN LATERAL … USING`, which the same
rule dropped, become its condition.

**Test.** `script::subqueries` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
