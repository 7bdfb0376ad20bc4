# sql/round-forgets-an-avg

**Showed.** `round(q.mean)` in an `EXISTS`, where `mean` is the outer row's `avg`, takes 2.5 to 2, so the row is missed. So does
`round((ARRAY[avg(kwh)])[1])`. sql.md promises 3.

**Cause.** The pass that finds the doubles which stand for `NUMERIC` did not follow outer references, arrays, `unnest`, lateral subqueries
or `INTERSECT`.

**Fix.** It follows them all. A cast of an array of such numbers to integers is refused.

**Test.** `script::meaning` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
