# Aggregates of two columns, lists, and grouping sets in one pass

## Two arguments as one

A measure is a statistic of one expression, and rollups, caches, `FILTER` and the wire all rest on that. `corr(y, x)` and `arg_max(x, by)` have two.

| option | what it costs |
| --- | --- |
| A list of arguments in each measure | Every fold, cache key and fit changes, for the sake of 14 functions. |
| `corr` as an expression of `sum(x * y)` and its like | The products overflow or round, and the result is rounded several times. |
| **One argument that is a record** | A copy of the two columns into pairs for each slice. Nothing outside `summary` and the resolver changes. |

Two narrow integers multiply into the 192 bits that variances use. Every other pair is read as integers times powers of two, and goes into the bins of a sum of doubles:
two kinds of state in the place of nine. `corr` takes an integer square root, so it too is the true value rounded once, and `corr(x, x)` is exactly 1.

`mode` is finished from the histogram that percentiles keep. Such a histogram cannot be narrowed in rounds, since the mode may lie outside every bracket.

`array_agg` keeps each value with a sort key whose bytes are in the query's order. A first sketch counted equal items, as a histogram does. That was dropped before it was built:
a state of a few bytes could then finish as an array of gigabytes, outside every budget. For the same reason `string_agg` joins its array in a sandbox, where a long separator is harmless.

## Grouping sets

Each set was a fragment of its own, so `CUBE (a, b, c)` read the table eight times.

| option | against it |
| --- | --- |
| Group by all keys, send states, and merge the sets at the gateway | `GROUPING SETS ((meter), (hour))` would move meters × hours groups. Exact distinct counts would travel as sets, where they are now a few counts. |
| Repeat each row once for each set, as Spark's `Expand` does | It folds each row eight times, and loses the stored totals of tiles. |
| **One table of groups for all sets. A tile is read once, folded for each set that no other contains, and the rest are merged from those groups.** | A view serves only if it has the keys of all the sets. Small groups cannot travel as rows. |

The sets are fused after the plan is cut, so joins and windows see only a union of plain aggregates. The number of a set is its groups' first key.
Merging, spilling, rounds and cached partials then need no change. Three things did:

- A NULL that stands for a key that was left out would have been taken for a value that only one partition holds. Now no NULL key is private.
- A cached partial with sets counts each row several times, so no other query may be projected from it.
- The grand total must be there even if no partition is asked.

The parser could not read `ROLLUP ((a + 1) * 2)` or nested sets, so they are written out as tokens first.
