# SQL: how much of DataFusion to use

**The problem.** An answer must equal what PostgreSQL would compute, to the bit, and the same question must give the same small
fragment. DataFusion 55.3 plans and runs nearly all of SQL, but reading its source showed that by default it differs where we cannot:

| DataFusion | PostgreSQL |
| --- | --- |
| `+`, `-` and `*` on integers wrap; the switch for overflow is on the physical expression, and no setting reaches it | an error |
| every integer constant is 64 bits, so `sum(CASE … THEN 1 END)` would be one of our `DECIMAL(38,0)` sums | `INT`, and a `BIGINT` sum |
| `TIMESTAMP` means nanoseconds, and so ends in 2262 | microseconds |
| `extract(hour …)` is an integer, so `/ 6` truncates | not an integer |
| a cast is left out of an expression's name, by which the plan tells columns apart | |
| the optimizer rewrites `count(DISTINCT)` and `sum(x + 1)`, and moves shared expressions out of aggregates | |

## Options

1. **Keep its analyzer and optimizer, and patch the physical plan.** Least code. But constants are folded before any patch applies, types
   would stay DataFusion's, and every upgrade could bring a new rewrite into our fragments. Not built.
2. **Our own binder and executor.** Full control, at the price of scopes, windows, joins and subqueries. Not built.
3. **Its binder and executor, with our own scalars and one typing pass.** Chosen. Arithmetic, casts and time are our functions from the moment
   SQL is read, so a constant, a worker and the gateway run the same kernel. The plan is cut before any rule that rewrites expressions could run. What follows the cut
   gets 8 of its logical rules and 2 of its physical ones.

Fragments have an encoding of their own, since the typing pass leaves only a dozen kinds of expression. A dashboard's question (seven measures by hour, for one
district and a day) takes 87 bytes, and a test holds it under 100. DataFusion's protobuf form was not measured.

## Smaller decisions

- **Grouping sets and `sum(DISTINCT)`** become unions and joins of plain aggregates. Each costs a pass, but workers know only one shape, and each pass can use a rollup.
- **`count(DISTINCT a, b)`** counts one text made of both, so it needs no new state.
- **A subquery in a table's `WHERE`** is answered first, at the same snapshot, and goes into the fragment as a constant.
- **`extract` gave a double** at first, since `NUMERIC` reaches JSON clients as a string and makes Grafana's buckets a decimal division for each row. That [gave wrong answers](time.md#extract).
- **A sliding window is summarised anew for each row**, since an exact state cannot forget. That is slow for frames of many thousands of rows.

## What the tests found

Times are from a debug build on a loaded machine.

- `GROUP BY ts, ts` gave a key in the place of a count: a wrong answer with no error. DataFusion drops the repeat from an aggregate's schema and keeps it in the list
  of keys, and we had gone by position.
- Twenty nested calls of `coalesce` took 20 s to be refused. The first guess was our own rule, which repeats an operand; a limit on that changed nothing (21 s).
  The time went to the parser, which reads each argument twice. The limit is now on tokens, before parsing: each counts 2 to the power of the calls around it.
- Twenty nested subqueries overflowed a stack that had been sized by the length of the text. Planning now always runs on a stack of its own, of 64 MiB.
- DataFusion gives `VALUES` its own common type, and so turned a double into a decimal. Its casts are now taken off first.

## What follows the aggregate

522 queries written by hand and 5,000 random nestings of joins, subqueries, set operations, windows and limits went to six nodes and to PostgreSQL 15.
Of the first, 24 had another answer; of the second, 18, and about 600 failed for no good reason.

- **All 18 came from one rule**, which puts in the sorts that steps need and takes out those that it thinks needless. It moved a sort past an `OFFSET`,
  took a column for constant after a `FULL JOIN` had put NULLs in it, and ran `array_agg` over a window backwards to share a sort. Refusing those three shapes
  would have left the fourth. Now no step is told anything about its input, and one that needs an order gets a sort (`steps.rs`). The price is that two windows in one order may sort twice.
- The first seal between steps was DataFusion's streaming table, which spends a unit of the task's turn on the way *down*. A plan of over 128 steps never reached its leaves, and spun for ever.
- Grouping sets failed in any subquery, since a union forgets its columns' tables. A subquery saw the outer row with DataFusion's types, not ours.
- Turned into a join, a subquery changed its meaning under an outer join, `HAVING` or a lateral `DISTINCT`. Those are refused.
- A NULL in `VALUES` made its column `BIGINT`, `INTERSECT` kept its first side's type, a `RANGE` rounded its offset to its key's type, and `DISTINCT ON (1)` was by a constant.
- Left as they were, and only documented: `avg` is a double, and −0 was written `0`. [Documenting did not cure them](dialect.md).

## The independent check

`tallyfold verify` shares the dialect and nothing after it: it runs the uncut plan, with aggregates that keep every value and finish in unbounded fractions. So it checks storage,
pruning, rollups, the cut and the summaries, but would agree with a bug in a scalar function. Bounds are checked by running twice more, with each estimate replaced by the least
and the greatest value that it may have. `LIMIT` is taken off and ties are compared as sets, since SQL allows more than one right answer there.
