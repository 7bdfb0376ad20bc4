# Bugs found

What each was, and what found it.

## SQL

**`a IS DISTINCT FROM b AND c` meant `a IS DISTINCT FROM (b AND c)`.** The parser library gives that
operator all that follows it. With a number on the right this was a puzzling error, and with a boolean
a silently wrong answer. Random queries against PostgreSQL found it, on the fifth seed. The tree is now
mended after parsing.

**`GROUP BY 1, 2, 3` with a repeated key shifted the columns after it.** The answer had the right shape
and wrong values. The planner's own tests found it, and so did 7 of 64 random seeds against PostgreSQL.

**A view by local days would have kept a cell for each microsecond.** In
`date_trunc('day', ts AT TIME ZONE …)` the only bucket that a rollup recognised was `ts` itself. Answers
were right, and the rollup could grow as large as the table. Found by reading; such a key is now kept as it is.

**A test of time inside `OR` or `CASE` passed a rollup over,** as did `ts IS NOT NULL`, though no bucket
straddles them. Found by demanding that a query which fits reads nothing from disk.
