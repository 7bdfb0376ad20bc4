# Suspicions about queries

A reading of commit `516628f` left these doubts without a case. This is what came of each. Those about transactions are told [with the tools'](suspicions-tools.md).

| the doubt | what came of it |
| --- | --- |
| `ADD COLUMN` and a `DELETE` within one round of upkeep stop a node even without a view. | [Mended](../bugs/query/view-add-column-delete-stops-nodes.md): the store scans with its widest schema, and a panic there is contained. Fifteen such pairs in a row stopped no node. |
| The refresh of a cached partial brings a group on which a guarded division fails. | [Mended](../bugs/query/view-breaks-guarded-filter.md). `k <> 0 AND 6 / k > 1` was answered from a wider partial, and still rightly after a row with 0 came. |
| A wider partial looks things up in a small side that the query does not hold. | Mended. Such a partial is not read. That is by reading, and it would have cost an answer and not given a wrong one. |
| A writer can forge the name of another table's small side. | Mended. Its hash has the cluster's seed. That is by reading. |
| Many waiting deletions, or one very long text, make a scan slow. | Not tried, since neither changes an answer. |

## A search by hand

Some 45,000 more statements were held against PostgreSQL 15. They were made from templates of what the generator does not write: casts and constants, intervals and zones, frames, grouping sets
by name and position, `USING`, set operations, and expressions that differ only a little. Generated statements were also asked with parameters, through views whose columns had swapped their names,
beside a transaction's own rows, and again after inserts and deletes.

That found [expressions of one name](../bugs/sql/expressions-of-one-name.md), [keys of grouping sets in disguise](../bugs/sql/rollup-of-a-constant.md), [an output that is named twice](../bugs/sql/output-named-twice-in-sets.md),
[an aggregate in an unused window](../bugs/sql/aggregate-in-an-unused-window.md) and [a quoted constant in `nullif`](../bugs/sql/quoted-constant-in-a-choice.md).
What else differed is among the [differences of width and precision](../../docs/postgresql-differences.md#width-and-precision), but for two things:

- PostgreSQL 15 drops the total's row of `SELECT DISTINCT … WHERE k = 0 GROUP BY ROLLUP (k)`, though it has that row without `DISTINCT`. Tallyfold keeps it.
- `Africa/Casablanca` has another offset from 2027 on. Tallyfold has the zones' rules of release 2026f, and that PostgreSQL had those of 2025b.

## Ambiguous names that are answered

A few statements that PostgreSQL rejects as ambiguous are answered. In `SELECT y.* FROM v y, t ORDER BY b + 1`, where both have a `b`, the key
reads the one that is selected. PostgreSQL has no answer from which that could differ, and a refusal would break older views. `docs/sql.md` lists
it under "Accepted here only".
## Complete answers while a partition is away

With all replicas of a partition killed and partial answers allowed, some answers were marked complete though the surviving rows give another. They are right: they equal the answer over all rows.
An independent check asked 31 queries (joins, subqueries, top-k, a view) on nine nodes: repeated, without the cache, after further batches, and with caches that lacked the lost partition's last batch.
Of 372 answers in that state, 165 were marked complete and equalled DuckDB's over all rows. The other 207 were marked partial and equalled its answer over all but what `missing` named.
With `cache: false` only 1 query of the 31 stayed complete, so the others had come from what earlier queries left behind. Deletions were not part of this check.

## Where the PostgreSQL port is more lenient

| the difference | why it breaks no promise |
| --- | --- |
| `CLOSE "all"` closes every cursor and portal, and not only one of that name. | It answers `CLOSE CURSOR ALL`, and a later use of one is refused with 34000. None seems to have ended, and a write that was only bound was never confirmed. |
| An `int2` parameter of `40000`, sent as text, is taken. | It is an `INT` here and keeps its value. Nothing is wrapped or cut. |
| A Bind to the name of an open portal replaces it. | The name then gives just the rows of what was last bound to it. What the former had executed stays in the transaction. |
| `DISCARD ALL` is taken after a write in the same message. | The write is confirmed and commits with the message. The transaction keeps its isolation level and its read-only mode. |

## What a batch may carry without a refusal

| what was seen | why it is left |
| --- | --- |
| A binary float for a `DECIMAL` column is read by its shortest spelling, so 2^62 becomes 4611686018427388000. | That is the same float, and what its CSV would give. PostgreSQL keeps fewer digits. |
| Arrow's duration in a Parquet file is saved as its number of ticks. | To Parquet it is a plain `INT64`. |
| `EST5EDT` or `Europe/Amsterdam` in 1930 has another offset than in one PostgreSQL 15. | The zones' rules have made them other names for New York and Brussels, and that PostgreSQL's tables keep them apart. |
| `Content-MD5` and `If-Match` are not read. | The bytes that were sent are saved, and no document offers either. |
| A batch that was saved without `from_offset` and is repeated with it is a duplicate, and the offset stays. | Its rows count once, and the next batch gets a 409 that names the offset. |
