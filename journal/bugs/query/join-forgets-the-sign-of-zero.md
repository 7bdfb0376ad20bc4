# query/join-forgets-the-sign-of-zero

**Showed.** In an independent check against PostgreSQL. `t JOIN u ON m = k AND atan2(f, h) < 0` lost all the rows in which `f` is −0, if some row had several matches, and called that exact.
So did `EXISTS`, `IN` and `LEFT JOIN … IS NULL` with such a condition, and `(f * h)::text` had the wrong sign.
With a computed interval in place of the double, the query failed with a type error, or took a sound partition to be out of reach. `EXCEPT` of intervals failed too.

**Cause.** To spare rows, joins and subqueries group a side by what is needed of it, and work out the rest from the groups. But a group makes one value of 0 and −0, and has an interval's length in its place.

**Fix.** Those groups are keyed by the text of such a value, which is read back afterwards. The keys of a query's own `GROUP BY`, and those that a subquery is matched by, stay as they are.

**Test.** The ends of `script::doubles` and `script::time` in the node's `queries` suite.

**Cost.** A join at the gateway or a subquery that holds a double of one side against the other writes that double as text for each row. That was not timed.

**Attack.** An independent check held some 200 joins, subqueries and set operations against PostgreSQL, over both zeros, NaN, arrays of them, and equal intervals of different spelling. No row was lost or doubled. One query had [begun to fail](in-beside-or-over-results.md), which is mended.
