# A supplier sees only its own meters

**The problem.** A token's limit works by hiding tables from its catalog, so a token for a view had to name the view's tables too, and then read every customer.

## What was built

| question | answer |
| --- | --- |
| How does a view read what its reader cannot name? | The token's catalog keeps those tables as [concealed](../crates/model/src/barrier.rs). Plans find them by id, and no name or listing does. Only the barrier's text is planned against the whole catalog. |
| How do caches tell users apart? | `current_user` becomes a constant before planning, so it is in every fragment. The user is a field of the catalog, which the cache of bound statements compares anyway. It is set only if the text or some view has `current_user`, so other clusters share as before. |
| How is a reader's error kept from other rows? | A fragment already tries each conjunct only on the rows that have passed the earlier ones. Three rewrites move expressions down a plan, and [pass the barrier](../crates/sql/src/barrier.rs) only with comparisons of columns and constants. |
| What else tells of rows? | `EXPLAIN`, `as_of` and partial answers are refused. Costs are 0, errors lose their sizes, and all given-up batches are one entry without numbers. |

## What was left

| option | why |
| --- | --- |
| Bring the view's rows to the gateway whenever the reader has an expression that may fail | It is the simplest to prove, but `sum(kwh * 0.25)` may overflow, and so would move every row. |
| Try the quick plan, and the fenced one after an error | The time then tells whether another's row has failed, which is an oracle for each value. |
| Reuse the planner's `may_fail` | It knows divisions and roots, which fail by accident. A reader can make a sum or a cast overflow on purpose. So the list is of what is safe. The same [proved true](bugs/reads/barrier-with-a-failing-call-answers-guesses.md) of the view's own calls. |
| A mark in the view's text | An old gateway would serve the view with no barrier. A field makes the step wait for version 12. |
| Partial answers with a blank `missing` | A partial answer promises to say what it lacks. |

**Not hidden:** the view's text, snapshots' numbers, how long a query takes, and whether it is refused as too large or out of reach. A `REPEATABLE READ` transaction keeps its snapshot, as in PostgreSQL.
Once some view has `current_user`, tokens no longer share plans and results, though they still share partials.

## Checks and figures

`barriers.rs` asks 390 queries that would fail on another's row: 13 shapes, 5 expressions and 6 kinds of view. With the option left out of the views, 55 of them fail, and 11 quote the other's value. With it none does.

Six nodes of a debug build, on a busy machine, were asked in turn for a plain view with a constant and for the barrier. The figures are ms of CPU on all nodes, in three turns.

| readings | query | plain | barrier |
| --- | --- | --- | --- |
| 17,455 | hourly sums, without caches | 26, 28, 24 | 24, 30, 24 |
| | one meter | 20, 21, 25 | 28, 22, 21 |
| 1,745,455 | hourly sums, without caches | 126, 132, 132 | 258, 180, 128 |
| | the same, cached, with a new TLS connection | 7.4, 5.6, 6.5 | 6.7, 6.0, 5.7 |
| | one meter | 49, 49, 48 | 47, 49, 49 |

The first two turns of the large sums were dearer behind the barrier, and we did not find out why.
