# Each try of a lone write is likelier to end

**The problem.** A write that lost a race began again on the same terms, unless it was quick or an `UPDATE` by keys. So an upsert of 1.2 million keys never ended beside corrections, nor a long `UPDATE` beside expiry, nor a long `INSERT` beside erasures.
The retries also existed three times: for HTTP, for an open transaction, and in the PostgreSQL session. The session's took no lock, and a statement that lost to an expiry there failed with 40001.

There is now [one loop](../crates/node/src/writes/retry.rs). A session makes the first try and its commit in two calls, and hands a loss to that loop.

## Expiry and erasure

Only the chosen option was built. The others were weighed by reading.

| option | verdict |
| --- | --- |
| Treat expired keys as touched | Every step would stage batches again, and a table without a key has nothing to redo by. |
| Look keys up at the newest snapshot | It helps only an `INSERT`, and its check of all keys is overtaken in the same way. |
| The backup's hold | It stops the retention of every table. Kept until version 13 is active. |
| **A hold of the statement's own tables** | Chosen. |

A hold is taken only by a try of over half a second that was running at a step, and only for tables that its token may change. So holds cannot follow each other for ever: under one there is no step, and so no new holder. A try that loses under a hold gives it up. It is a lease of three seconds, which has lapsed by a keyed table's next step if the second try is short.

## Upserts

| option | verdict |
| --- | --- |
| A lock that lasts longer after each loss | It would keep live batches waiting for as long as the statement takes. |
| Run the source again, with a filter on the keys | Each round would take as long as the first, and random or serial values would differ. |
| Keep the proposed rows in memory | An `INSERT` may exceed memory. |
| **Spill them in pieces of 1,024 rows, with an index of 8 bytes a key** | Chosen. A round reads one piece for each touched key. |

If the spill fails, the statement goes on without it, and begins again if it loses.
An upsert whose source or `SET` reads its own table is not redone. Its proposed value was made from the row that the rival has replaced, so `SET n = excluded.n` would lose that update. Nor is one above `READ COMMITTED`.

A redo reads others' changes, and fails if an erasure has barred those. While no key has been redone, the commit then falls back on reading its own keys again. Without that, an upsert that used to pass beside erasures of other keys would have begun again.

## What still begins again

A slow statement that sets keys, a `MERGE` that deletes, a slow `UPDATE` of a table without a key, and an upsert that reads its own table begin again whenever a rival changes one of their rows. Beside a steady stream of such rivals they end only at their timeout.

## Figures

One run each of the cases, on a release build with four cores of a busy machine. The earlier times are those of the bugs' reports.

| statement | before | after |
| --- | --- | --- |
| record/large-upsert-never-ends | no end in 60 s | 4.0 s |
| record/update-never-ends-beside-expiry | no end in 90 s | 34 s |
| owners/erasures-restart-a-large-insert | no end in 70 s | 10 s, and 7 s in a quiet table |
