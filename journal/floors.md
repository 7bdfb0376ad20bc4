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

## What is still refused

In each of these a row might count twice, and the cluster has not kept enough to tell. They break P9, and are open: ledger/keyed-table-bars-late-rows shows the first, and CI expects it to fail. A fix of that would have to remember expired keys, which an erasure must not leave behind.

- **A keyed table** keeps its watermark. Take a key whose row has expired into a view, and a key that never had one: the cluster is the same in both, once the claim is released. A late row must count in the second, and in the first it would be a second row for its key, or an older version than the one that counted (P61).
- **The times from before an upgrade or a restore.** `02dc40cf` kept no identities of expired batches, and a backup has only the floor. It could carry the ranges, but does not yet. An `INSERT` is taken all the same. Where rows expire one by one, `load` leaves such rows out of even a new file and reports them as too old, as on `02dc40cf`. If the backup itself had the floor, a batch of `load` with rows on both sides gets a 409.
- **Beyond those bounds**, the nearest ranges become one, and a further producer's times count as unknown. Beyond 16 ever lower floors, the oldest two count as one.
- **Where rows expire one by one, the replacement of an earlier batch**, if it has rows below the floor.
- **The transaction that lengthens the retention**, since its batches share the floor's snapshot.

## Cost

Each commit to a table without a key updates one entry of a map in the ledger's state, which has up to 65,536 of them, and a copy of that map for each floor that is higher than all later ones. A lowering has the table's rollups, dictionaries and caches made again, as a loss does, sets off one round of erasure, and makes a running backup move on to a newer snapshot. It needs version 11.
