# Queries that outlast a step of their retention

**Problem.** A query began again whenever rows that it wanted expired, so [one of 8 s never ended](bugs/record/long-query-over-expiring-rows-never-ends.md) beside steps of a second.

| option | why not |
| --- | --- |
| Hold the ledger's watermark, as a backup does. | Any reader could break P33. Its slack is under one step. |
| Read under a future watermark, and answer when that has come. | Those are the rows of no snapshot (P13). |
| Fetch the doomed rows to the gateway first, as a transaction's own rows are. | They are a tenth of the table or more, and all above the union would run at the gateway. |
| Let one replica stop following. | It costs that partition a replica, and cannot serve a single node. |
| Keep expired batches in the shard's state, below a second watermark. | Compaction, repair, erasure and the locating of deletions would each have to choose one of the two. |
| **Plan one scan of the whole shard, and keep the plan.** | Chosen. |

Only the last was built. The first guess was that workers would need versions of their state. But a planned scan already holds its files and removals, and is whole or fails, so a pin promises nothing new.

**Design.** At its second overtaking a query sends `PinShard` to one replica of each shard, under a lease. Its later calls find the pin by the query's id and the terms that they carry anyway, so no other message changes. The gateway keeps the ledger's counts, and what a partial answer lacks.

Four things follow the newest watermark, and would each have dropped or revived rows:

- Rollups, key dictionaries, directories and the owners of keys are passed over.
- So is the index of the log's keys.
- A deletion that is located later may miss its expired rows, so the pin has its own copy.
- The marks of superseded rows are not swept below a pin's watermark.

**Numbers.** `record/_pinned.py` compares nine readings of one table within a query, on tables that expire by batch, by row and by key. All 22 answers agreed, and all 21 under kills and pauses.

**Cost.** Such a query runs its first part three times, and the last time without shortcuts. If it is then too large, it goes back to beginning again. Expired files take their space until it ends. A worker keeps 64 pins. It needs version 11.
An erasure or a lost pin has the query begin again. A look back, a `REPEATABLE READ` transaction and a stream whose first row has gone out are not pinned, and fail as documented.
