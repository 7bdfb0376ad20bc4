# A removal costs what it changes

## The problem

Any removal made every cached result of its table start again. One `DELETE` that matched no row took the dashboards' p99 from 56 to 916 ms, and one
meter a second to 17 s. A `WHERE meter_id = 7` bounds neither time nor district, so every partial dropped all partitions, every rollup refolded all
its hours, and each query scanned those hours itself meanwhile. With primary keys any append may remove a row, so that would have been the normal state.

## What was built

The store gives a *signed delta* for a span: the rows that began to count, and those that ceased to. A `DELETE`, a retraction, a replacement and a newer
version of a key all look the same in it. Rollups, memos and partials merge the first and [subtract](../crates/summary/src/subtraction.rs) the second.

| state | after a subtraction | otherwise |
| --- | --- | --- |
| count, sum, moments, histogram | the same bits as a fresh fold | |
| min, max | unchanged, unless the extreme left and no new row has it | that group is folded again |
| set of keys, sketch | unchanged, if the key has another row in the group | a scan for that key finds out, and then that group is gathered again |
| quantile sample | keeps its bound | gathered again once its slack is spent, or at an erasure |

A gateway has only the merge of all partitions' states. So a worker that cannot subtract from a group calls it *void*, and the gateway gathers just the void
groups again, under a filter made from their keys. It begins from nothing only if the removed rows cannot be read: after a `TRUNCATE`, a loss, an expiry or their erasure.

| choice | taken | left, and why |
| --- | --- | --- |
| mending a group at the gateway | gather the void groups again | To keep each partition's share would multiply the cache's memory by the partitions, and relays could no longer merge. |
| knowing that a group is empty | look for its remaining rows | A hidden `count(*)` costs bytes in every refresh of every table, also of those that never lose a row. |
| distinct keys | look up whether the key has left | A count for each member would turn bitmaps into maps. A correction needs no lookup, since its new row has the key. |
| a memo that must serve an earlier snapshot | a spare memo that stays behind | An undo log would keep removed values, which an erasure must then find. |

These were judged from their costs, and not built.

## Quantiles

A thinned sample cannot give a value back. To ignore removals and charge each to the error is sound, but a state that has crossed the wire has only 0.07% of
slack left. Instead the state keeps a second sample, of the removed rows, and a rank is the difference. Over 40 seeds of 30,000 rows, with a bound of 1%:

| rows are | p99 of the rank error | worst | gathered again after |
| --- | --- | --- | --- |
| deleted | 0.52% | 0.66% | 4.0% of the rows |
| corrected | 0.51% | 0.69% | 9.8% |

The first version rounded the error up at each merge, and was spent after 0.9% and 0.6%. It now keeps the square. A sample may name a removed value until that
is erased, as any estimate may name a near one. The least and the greatest never stay, since an outlier is deleted to be rid of it.

## A deletion travels once

Each `DELETE` used to send all waiting predicates to every worker again. The count that precedes it now says which partitions have rows, the ledger keeps
that list with the predicate, and the feed sends a worker only the new ones that concern it. A `DELETE` of no row records nothing, unless the table has
losses, whose batches may be sent again. An `UPDATE` of a table without a key still names all partitions.

## Memos

Two gateways used to spoil each other's memo: the second found it taken, or ahead, and scanned. Requests for one memo now take turns.
A wrong step was to let a first fold start from any memo. One that another gateway had left long ago was slower than the rollup, so a memo is now used only if it is not too old.

## Ownership as proof

The ledger lets a series key have rows in one partition only, until it is handed over. So a table that has never had a hand-over gets a directory without
values: no refresh, no disk, no memory. The first hand-over replaces it by an ordinary one. To list the handed-over keys as strays would keep the
gain, but the ledger knows them by a salted fingerprint, and a directory by another.

## A bug on the way

A worker proves that it is under the asker's watermark by counting the same batches. The rows of a keyed table expire before their batches do, so the
counts could agree while the rows did not. A request about a keyed table now carries the watermark. Without that, the test counts 10 rows of 8.

## The dashboards' own cost

A profile of the small scale gave the gateways' statements 11.2% of all CPU. Half of that was planning: a dashboard is planned anew whenever its rows change, and
compiled its fragment (3.2%) and its projection from a cached partial (2.0%) each time. Both are now kept. Hops to the threads for computing took 7.4%, so a step that
is known to be brief now stays on its own. Afterwards the statements took 2.3%, and planning under 0.7%. The longer beat of commits came in between and makes
refreshes rarer, so only planning's share is this change's alone. What is left is mostly Q5's scans, at 14.5%.

## What it gives

All of this was measured on 32 cores that other work kept at a load of 60 to 230, so latencies mean something only beside the calm of the same run. The two cases ran once each.

| dashboards' p99 in ms, and cores | before | now |
| --- | --- | --- |
| `delete-stalls-dashboards`: calm | 56, 1.4 | 176, 1.2 |
| a `DELETE` of no row | 916, 1.7 | 146, 1.1 |
| a meter each second | 17,156, 3.9 | 575, 2.0 |
| the ten seconds after | 10,213, 4.0 | 166, 1.2 |
| `replacements-stall-dashboards`: calm | | 398, 0.9 |
| a batch each second | | 152, 0.8 |
| three batches of 20 hours each second | | 143, 1.9 |
| the ten seconds after | | 129, 2.1 |

A deleted meter still costs about a second of CPU in that cluster. It was not profiled, and nor was the CPU in the last row.
A `DELETE` of 100,000 meters from a million rows took 3 s with a primary key and 12 s without, and the next refresh 0.2 s.

| `bench --scale small` | KB/s | cores |
| --- | --- | --- |
| plain, on a quiet machine, three runs | 155, 155, 160 | 1.43 to 1.52 |
| `keyed`, the same, one run | 159 | 1.69 |
| `corrected`, the same, one run | 714, of which queries 362 | 6.4 |
| plain, at a load of 230, two runs | 207, 210 | 1.44, 1.79 |
| `keyed`, alternating with those | 199, 242 | 1.57, 1.62 |

`keyed` meets its mark of 1.1 in bytes on the quiet machine, and just misses it in CPU. **`corrected` misses its mark of 1.5 by a factor of three**, and its dashboards' p99 was 305 ms.
On the overloaded machine it did not keep up at all: writes took 12 s and most queries timed out, where the other two variants only became slow.

Hand-overs take 60 s, so a short run may see mostly the time before them. The quiet runs came before the store kept superseded rows for the caches. Until then the resolver, each memo and each rollup found the same old row again, which led the profile.
The bytes have not been traced. A likely cause is that a correction is nearly always alone in its district and hour, so it travels as two whole groups, the added and the removed,
for each of three fragments and three gateways: 400 a second, at about 70 B, would be 250 KB/s. Then the cure is to send one signed state for a group, in which the key
is named once and the counts cancel, and to let the gateways share a refresh. The other suspect is a sample that is gathered again whenever a row with its least value leaves, though many have that value.
In a small trial, the refresh after one correction moved 81 B for exact statistics and 97 B with estimates, its request included.
[Tracing them later](cost-of-corrections.md) bore out the first guess, for about half of the queries' bytes.
