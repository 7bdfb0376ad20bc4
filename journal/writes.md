# Writing through SQL

**The problem.** Rows came in only as batches over HTTP, so no PostgreSQL client could load a table. `INSERT` and `COPY` have to join [transactions](transactions.md), which were steps that the gateway keeps until `COMMIT`. A `COPY` can be larger than the gateway's memory.

| option | for | against |
| --- | --- | --- |
| Keep all rows at the gateway until `COMMIT` | the least code | memory limits a `COPY`, and all the copying waits for the commit |
| Commit each batch at once, hidden behind a transaction's id | the commit is one small command | every reader, cache and rollup must ask if a batch is visible, and a dead gateway leaves work to undo |
| **Copy full batches to their replicas at once, and name them all in one command** | readers do not change; the fencing of attempts already clears up after a dead gateway | the command grows with the transaction, which may have 4,096 batches |

We chose the last by reasoning, and built only that.

**One producer for each life of a gateway**, whose seqs count upwards. A producer for each transaction would cost the ledger [far more](sealing.md). So an `INSERT` has no identity that its client could repeat,
and an unknown outcome is reported as such, with SQLSTATE 08007.

**A new table gets its id early**, as a hidden table that the commit reveals, because a copy on a replica needs a real id. If the commit never comes, the table is purged like a dropped one.

## A commit counts its copies again

The first version trusted the acknowledgements from the time of staging. That is right for a single batch, whose commit follows in milliseconds. But a transaction can be open for hours, and repair does not know of its copies.
So a commit asks the replicas what they still have, and copies again what is short.

## Reading one's own rows

The first version (452c61d) refused a query of a table that its transaction had written to. ORMs do that all the time. Showing staged copies to the workers would have put a transaction into every cache's key.
Instead the query is planned as a union of the committed table and of the rows that the gateway still has, up to 16 MiB. Beyond that it is refused.

## Speed

[`write_speed.py`](../crates/postgres/clients/write_speed.py) measures it on one machine. These are from one run of a release build, while other work kept the machine's load near 200, so the CPU says more than the rate.

| rows of five columns | rows a second | µs of CPU a row, all nodes |
| --- | ---: | ---: |
| `COPY`, CSV | 2,305,000 | 0.49 |
| `COPY`, binary | 1,459,000 | 0.74 |
| `INSERT … SELECT` | 1,020,000 | 0.96 |
| `VALUES`, 1,000 rows of constants | 32,100 | 23 |
| the same with one expression, so through the planner | 2,700 | 336 |
| `executemany`, in one transaction | 995 | 1,154 |
| a transaction for each row, 1 client | 66 | 7,600 |
| the same, 32 clients | 550 | 1,869 |

A plan has an expression for each value, so constants are evaluated a column at a time instead, for a fifteenth of the CPU. Each statement still costs about a millisecond. Bulk loads should use `COPY`.

## `ALTER TABLE`

**No row is rewritten.** Columns keep their positions, and a reader fills the columns that a block lacks with NULL.

**A replay from before the change must have the digest that it had.** So a batch is stored and hashed without the added columns at its end that are all NULL, and names are no part of a digest.
A column's former name is accepted only if the batch turns out to be a duplicate. Otherwise a producer that was never updated could fill the wrong column after two renames.

**A batch that was parsed before the change cannot commit after it.** A commit already named the epoch of its partition. It now names the later of that and the table's last alteration, so the ledger refuses it, and the gateway reads it again.

**Renaming a column builds the table's materialized views anew**, since rollups are matched to queries by name. Queries are exact meanwhile, and slower. Matching by position would have touched all of the planner.

**A new retention uses the old tallies.** The ledger [expires batches by cohorts](retention.md), whose width follows from the retention.

| option | against |
| --- | --- |
| Tally all batches again | applying the log would stop to read millions of records |
| One width for all tables | too coarse for a retention of minutes, or too many cohorts for one of years |
| **Keep the cohorts, and let the floor wait in front of one until all of it is due** | after a retention has shrunk, earlier rows stay for up to one former step longer; a table without a retention keeps a cohort a day |

**A wrong guess.** We took the rule that guards expiry against a wrong clock to need no change. But a table that is given a retention later had no second witness of the time. `SET` now records one.

## `UNDROP TABLE`

A dropped table stays in the catalog, hidden, so repair, sealing and expiry go on without knowing of it. A list of dropped tables beside the catalog would have needed each of them to look in two places.
