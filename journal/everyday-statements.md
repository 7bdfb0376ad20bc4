# What a new user writes next

*This was first [left out](unreleased-work.md), and came back for 0.6. The changes to the fuzzer did not, and its runs are of the earlier tree.*

**The problem.** 65 of the 70 everyday tasks worked, but those were the tasks that we had built for. So we wrote 119 other statements of the same kinds, aimed at likely gaps, and held them against PostgreSQL 15.
None gave a wrong answer, and 64 were refused. Several features turned out to be half built: there were `TIME` columns but no `day + starts`, and a session's zone but no way to print it.

| built | how |
| --- | --- |
| `(SELECT sum(kwh) … WHERE r.ts >= c.since)`, also under `LATERAL` | Two joins (`crates/sql/src/joins/totals.rs`), through the distinct outer values. |
| arithmetic on `TIME`, and casts to and from intervals | A time of day is computed with as the interval since midnight. |
| `TZ`, `OF` and more patterns in `to_char`, also of times and intervals; `extract(timezone …)` | Patterns are a table of functions. They were chrono's formats, which have no 26th hour. |
| `ANY` and `ALL` with any comparison, and after `LIKE` | A list becomes a balanced `OR`. A subquery is decided by its extreme, its NULLs and its count. |
| `LATERAL (VALUES …)` | One `unnest` for each column. This showed that `ARRAY[…]` could not read an outer column at all. |
| `LATERAL unnest(…)`, and `LEFT JOIN … ON true` of a function | An empty array gets one NULL, and the join becomes an inner one. |
| `OVERLAPS`, `date_trunc` of an interval, `localtime`, `array_position`, `array_append` | Ordinary functions. |
| `TABLE t`, `WITH NO DATA`, names before `AS`, `INCLUDING ALL`, `SET SCHEMA`, `VACUUM` | Respelt as tokens (`crates/sql/src/syntax/shorthands.rs`), since the parser lacks them. |
| `SELECT set_config(…)` | The session runs it as a `SET`. |

For the first we also considered numbering the outer rows, joining, and grouping by that number. It needs one join less, but brings all pairs to the gateway, and each aggregate would have to skip the row that pads an outer join.
With the distinct values, the ordinary placement of joins leaves the large table where it is. Neither was timed.

`~x` was built and taken out again: the parser binds it tighter than PostgreSQL does, so `~ 1 + 1` gave −1 and not −3.

`users/everyday-statements` keeps these. What is still refused is in [the differences](../docs/postgresql-differences.md). `'infinity'`, `UUID`, `JSON`, `CHAR(n)` and `GENERATED ALWAYS` each need a change to stored types or to the catalog.

## The fuzzer

`differ.py` ran on a release build before these changes, on fresh seeds, half of them in five zones other than UTC. Of 228,000 statements that both answered, four differed:

| | cause |
| --- | --- |
| `lag` with a default, partitioned by a subquery | [Ours](bugs/sql/window-key-with-a-subquery.md). |
| two standard deviations of values in the billions | PostgreSQL gives the root as few places as its variance has, here none. Ours are right, and the difference is listed. The fuzzer now keeps those operands under 10,000. |
| a rank under `DISTINCT`, compared with an outer row | PostgreSQL 15 dropped the condition, and found 1 < −2. The fuzzer now asks it again with the rank hidden in a function. |

A second run, with the new forms, had 216,000 such statements, and two differed. One showed that the fix for `lag` was incomplete. The other was a power of three billion, which PostgreSQL cuts to two places, so that operand is bounded too.
The fuzzer missed two bugs in the new forms, since it writes neither untyped constants nor empty arrays: `t - '07:00'` read the constant as an interval, and `sum(x) > ALL ('{}')` lost its aggregate. One was found by a written statement, and one by reading.

A fifth of the statements that PostgreSQL answers are refused here, most for subqueries that read an outer row in odd places.

## Real clients

- **Telegraf 1.38.4**'s agent and PostgreSQL output made the same tables and rows as in PostgreSQL: by default, with tags as foreign keys, in another schema, and with four connections, while fields and tags were added.
  With `tags_as_jsonb` the table is refused, and Telegraf logs that and drops the metrics.
- **Apicurio Registry 2.3.1** and Confluent's Python serializer, on a real broker: 3,000 records of two versions of a schema, with decimals, times, dates, enums and UUIDs, were saved exactly. One with an unknown id became a dead letter.

Each was run once. CI replays Telegraf's statements, and has a mock of the registry.

## Rare refusals

The list of differences sums these up, since each error says what to write instead.

- Of the aggregates, only `count`, `sum`, `avg`, `min`, `max` and the `by` of `arg_max` take intervals. Arrays of them cannot be compared.
- Regular expressions have no back-references, look-around or `\b` (the edge of a word is `\y`). The flags are `i`, `c` and `g`, and the only option is a leading `(?i)`. Where it matters how far a match reaches, a lazy quantifier must be the pattern's only choice. Where its groups are read, none may be repeated, and no alternative may begin as another does.
- Arrays and records take no `@>`, `<`, `greatest` or `least`, and are sorted only with NULLs as the greatest. A slice has both its ends. A `BYTEA` takes comparisons, `||`, `length`, `encode` and the hashes.
- `USING` and `NATURAL` may refuse a shared column that would be widened to another kind of type, such as `INT` to `DECIMAL`. One that is a wall-clock time on the left and an instant on the right cannot be given to `AT TIME ZONE` or cast to text, and is refused outside UTC. Of an `INT` on the left and a `BIGINT` on the right, the sum cannot be divided. A subquery must name a shared column of the query around it with its table.
- Beside a `*`, or around an aggregate, a sort key cannot compute with an input column whose name an output column has taken, as in `SELECT -x AS x … ORDER BY x + count(*)`.
- A subquery in a sort key cannot read an input by a bare name that an output column has taken. `public.t.a` cannot reach an outer table past an inner alias `t`.
- In a sorted query, or beside an `unnest`, an output may be refused a name that spells out another of its values with the table, as in `-sum(x) AS "sum(t.x)"`. Beside an `unnest`, it cannot take the name of an input that is selected or computed with.
- A quoted constant that is to be no text needs a cast in `INTERSECT` and `EXCEPT`, in a branch of a `UNION` that has its own `ORDER BY` or `LIMIT`, and in the first branch of one that is summed.
- A constant of over 38 digits may overflow beside a larger number in `VALUES` or `UNION`, or behind a function such as `abs`. Cast it to a `DECIMAL(p,s)`.
- A view that has `public.t.*` bars an `ALTER TABLE` that would have to rewrite it. Write `t.*`.
