# LATERAL … LIMIT, WITH RECURSIVE, and statements that stand for several

Of 70 everyday tasks that were chosen as likely gaps, 8 worked. These three designs needed no change to a stored format.

## The first rows that match

The price in force is written `LATERAL (… WHERE valid_from <= r.ts ORDER BY valid_from DESC LIMIT 1)`. To run that once for each reading is out of the question.

| option | |
| --- | --- |
| Join all pairs at the gateway, and number them | It is right for any condition, and moves the large table. It is the fallback. |
| A lookup that takes the first match | It needs a new wire form, and another design for the gateway. |
| **A window over the subquery's rows, and then a plain join** | Where the range is on the first sort key, the matches are neighbours. So a row is among the first n just if it matches and the row n places before it does not, which `lag` tells. |

The join is then placed like any other, so the prices are broadcast and the readings stay. `verify` shares this rewrite, so only the comparison with PostgreSQL checks it.

That comparison found one bug. With an `OFFSET` there are two calls of `lag`, and they stood in two steps, which broke ties differently. So a row could have two second matches. They are one step now.

A `generate_series` of columns needs no join at all: it becomes an array for each outer row, which is then unnested.

## Recursion

DataFusion's operator finds its work table by walking its children, which our seals hide, and it reads each input again in every round, though a fragment's result can be read once.
So `recursion.rs` runs the rounds itself, over inputs that it keeps in memory, and plans the recursive term once. A table within that term is brought to the gateway whole.

DataFusion also drops an `ORDER BY` or `LIMIT` on any `UNION` under `RECURSIVE`, and casts the recursive term to the first term's types, which would cut `0.1 + 10.25` to one place. The first is refused.
For the second, the types are widened until they hold, and a decimal whose places keep growing becomes a [numeric](numerics.md).

## Statements that stand for several

`CREATE TABLE AS`, `DROP … CASCADE`, a `DROP` or `TRUNCATE` of several, and the renaming of a view could each have been a step of the ledger. They are instead planned as the texts of other statements, which run in one transaction and are each authorized as usual.
The price is that a renamed materialized view is filled again, and that a view which others read cannot be renamed.
