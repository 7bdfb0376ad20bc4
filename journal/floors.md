# Late batches after a retention has grown

P9 promises that rows may be late by any time short of the retention, and P33 that an expired batch is gone for good. With one watermark that never falls, [a longer retention broke the first](bugs/ledger/expiry-bars-late-rows.md) to keep the second.

## Options

| option | outcome |
| --- | --- |
| Widen a late batch's times up to the watermark | Tried by hand. A row of 90 days outlasted a retention of 60, a table that expires by row hid it, and a replay raised a view's sum from 11 to 12. |
| Erase the expired batches everywhere, and then lower the watermark | Not built. Late batches would wait for every disk, and manifests and older copies of a folder would still have the expired ones. |
| A watermark for each span of snapshots | Chosen. |

Two earlier guesses were wrong. One was that every cache would have to learn of the spans: a new generation already empties them all, so a floor is a kind of `Loss`, and no layout changes. The other was that every identity would have to be kept for ever: ranges of seqs do, since they may cover too much.

## How it works

- A transaction that leaves a table's watermark within its new retention makes a *floor* of it, which holds for the batches through that snapshot. The watermark begins again from nothing.
- Whatever asks whether a saved batch has expired goes by `watermark_of` its snapshot. An epoch ends at a floor, so outlines need no snapshots. Where rows expire one by one, a block that has batches from both sides is read once for each.
- Losses forget the amounts that had expired. An erasure takes the expired rows off the disks, since no later `DELETE` could tell that they are there.
- The ledger notes up to eight ranges of seqs for each of 65,536 producers of a table. A batch below a floor gets a 410 if its identity was in those when [that floor](bugs/ledger/resend-drops-an-unexpired-row.md) was made. A loaded file goes by the positions of its rows.

## Keyed tables

At first a keyed table kept its watermark. That was taken for a refusal, but only a wholly old batch was refused. A mixed one was [confirmed without its old rows](bugs/floors/longer-retention-drops-confirmed-rows.md): `load` saved 36 of a new meter's 365 days, and exited with 0.

| option | outcome |
| --- | --- |
| Refuse every such batch | It is safe, but no keyed table could ever take a new meter's history. |
| Refuse the `ALTER TABLE`, or add an option to it | The operator would have to answer a question that only the rows can. |
| Remember the expired keys | That is a set as large as the table's meters, which an erasure must not leave behind. Claims do not serve, since they are released when a key's last row expires. |
| Bar only the times that have expired | Designed, not built. The ledger sees only a batch's first and last time, so an `UPDATE` of rows on both sides of those times would have been refused. |
| A floor wherever an expired row cannot matter, and a refusal elsewhere | Chosen. |

The first guess, that an expired row always matters, was wrong. Without a version column the later batch wins, so a new identity's row is right whatever has expired, and identities keep replays out as in any table. The resolver passes over rows below their batch's floor, so replicas agree whether or not they have erased those yet.

- The watermark is lowered by any change to the catalog that finds it within the retention, and as version 12 becomes active. So the end of a restore, or the purge of a view, does it too. Doing it at a restore's rename would have been wrong, since the table has neither its views nor its retention then. The first version asked only the clock, whose last anchor is up to a minute old, and so made a floor at any `CREATE` in a cluster with a short retention. The simulation caught that. Now the watermark must also have stood still since the retention grew or the table was restored.
- Where it stays, the node refuses a new batch that would lose a row within the retention. It asks its own clock only if the watermark has stood still since the retention grew, so that a slow clock costs other tables nothing.
- `load` marks a cut before it sends the batch, so a mark does not show that the rows were ever saved. It passes over rows that are in doubt only if a load had come that far before the first alteration at which their times had expired. It first went by the last alteration, which [lost rows](bugs/floors/refused-load-passes-for-too-old.md).
- A file that is claimed after an upgrade or a restore is new, since claims never expire. The ledger notes that, and takes its rows although it knows no identity from before.

## What is still refused

In each of these a row might count twice, or an older version return, and the information that would tell no longer exists. The whole batch is refused, and the message says why.

- **A keyed table with a version column, or with a view that holds expired rows**, keeps its watermark. Take a key whose row has expired, and a key that never had one: the cluster is the same in both. A late row must count in the second, and in the first it would be a second row in the view, or an older version than the one that counted (P61).
- **The times from before an upgrade or a restore.** `02dc40cf` kept no identities of expired batches, `bb7305f1` none of keyed ones, and a backup has only the floor. It could carry the ranges, but does not. `INSERT`, `COPY` and a new file are taken all the same, and so is a producer's batch that also has a young row, unless the table has lost batches.
- **Beyond those bounds**, the nearest ranges become one, and a further producer's times count as unknown. Beyond 16 ever lower floors, the oldest two count as one. A batch that is in doubt for joined ranges is [refused as such](bugs/promises/late-rows-are-dropped-after-a-give-up.md).
- **Where rows expire one by one, the replacement of an earlier batch**, if it has rows below the floor.
- **The transaction that lengthens the retention**, since its batches share the floor's snapshot.

## Cost

Each commit to a table whose rows can expire updates one entry of a map in the ledger's state, which has up to 65,536 of them, and a copy of that map for each floor that is higher than all later ones. A lowering has the table's rollups, dictionaries, caches and lists of superseded rows made again, as a loss does, sets off one round of erasure, and makes a running backup move on to a newer snapshot. It needs version 11, or 12 with a key. The cost to keyed commits has not been measured.
