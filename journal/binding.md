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
