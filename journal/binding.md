# A statement is bound once

**The problem.** A write's queries left the sandbox as text, and each went through the gateway again as a statement of its own: a linearizable read, a newer catalog, and a second planning.
Names could change their meaning in between, so five checks compared catalogs, columns and types afterwards. An `Answer` was both a result and an order to its caller.
And three mechanisms at the gateway avoided planning, each with its own key, limit and test of validity: by text, for lookups, and for a transaction's repeated `INSERT`s.

## What was built

| piece | what it replaces |
| --- | --- |
| A [`Binding`](../crates/query/src/gateway/binding.rs) has the catalog, and one `ReadAt`. All parts of a statement run under it. | `planned_at`, the comparisons of names, columns and types, the schema that was written into a target's name, the guard of a cascade, and a read of the ledger for each part |
| An `Order` comes beside the answer. | four fields of `Answer` |
| The sandbox returns the plan of each query that finds a write's rows, in a [`Select`](../crates/sql/src/write/select.rs). | the second planning |
| `statement_timestamp()` is a field of the clock. | rewriting each text of a transaction |
| [One cache](../crates/query/src/gateway/bound/mod.rs) keeps plans under the outline of their text, and rows under the whole text. Queries and `INSERT`s find their constants in one way. | the lookups' plans, each transaction's `INSERT`s, and planning for each new text |

A rival's DDL no longer concerns a running statement. That reads the last snapshot before the change, and its commit fails if the change matters, as it always did for one that came a moment later.

## What was left

| option | why |
| --- | --- |
| Drop the sandbox's templates too | They serve what is no parameter: `IN` lists, times in other zones, and conditions on `now()`. Those would be planned whole each time. |
| Give rows in hand to a finished plan as an input | `ON CONFLICT DO UPDATE`, a computed `RETURNING` and a read of the transaction's own rows are still planned when they run, under the statement's catalog. Joins are placed by the size of those rows. |
| Plan the query of a `DELETE` with its statement | Most need only a count, and a list of keys may take seconds to plan. |
| Bind the parts of `ALTER TABLE` and of a cascade at once | Each needs the catalog that the earlier ones leave. They stay texts, but share the binding. |
| Let a lookup's text keep its cached result | It was so for a while, by accident. Such a text then held no place, and two tests of the places said so. |

**A wrong guess.** We expected the change to delete some hundred lines. The types that say what was implicit take nearly as many as the checks that they replace.

## Figures

One node with a keyed table of 240,000 rows was asked through the PostgreSQL port, on a machine with a load of 90 to 240. The two release builds are a quarter of an hour apart, so they differ in other work too.

| µs of CPU a statement, in three alternating runs | before | after |
| --- | --- | --- |
| a cached dashboard | 73, 49, 89 | 86, 68, 154 |
| a dashboard with ever new windows | 933, 967, 1,100 | 333, 283, 483 |
| a lookup with ever new keys | 2,680, 3,123, 2,627 | 3,003, 2,670, 2,967 |
| an `INSERT` of one key | 9,350, 9,600, 6,950 | 7,350, 6,100, 6,200 |
| an `UPDATE` of one key | 16,650, 16,950, 15,950 | 11,000, 11,250, 11,700 |
| a repeated `INSERT` in a transaction | 50, 70, 78 | 65, 73, 103 |

The first line looked like a loss. So both nodes then ran at once, and one client asked them in turn, in 10 to 16 slices. The debug builds differ in this change alone.

| µs: the median slice, and the best | release, before | after | debug, before | after |
| --- | --- | --- | --- | --- |
| a cached dashboard | 261; 98 | 255; 170 | 263; 146 | 275; 156 |
| a lookup | 2,137; 1,602 | 2,541; 1,373 | 6,227; 5,039 | 5,269; 3,361 |
| a repeated `INSERT` | 47; 45 | 56; 54 | 202; 163 | 244; 174 |

Dashboards and lookups differ by less than the noise, which is too large to rule a small loss out. **A transaction's repeated `INSERT` takes a fifth more.**
It is bound twice, first to learn that it needs no read of the ledger. To keep that first plan gained nothing, at 248 µs, and was taken out.
