# Gaps that wait for an absent partition

[looking-back.md](looking-back.md) has the replicas say what a removal takes, once, just before its erasure. This entry is about the removals of which they said nothing.

## The problem

Four histories refused a look back at a district that had lost no row. Each refusal met a retraction whose partition had been down when its round began, so the gap kept all the districts of the shard, for good.
A `DELETE` fared worse: one silent partition voided what the others had said, and the gap then had all districts of all partitions. So one outage could end the repetition of every bill.
Three more gaps were wide without any fault: that of a keyed batch, that of over 16 districts, and any gap that had named a district whose last row was erased.

## The options for an outage

They were weighed by reading, and only the last was built.

| option | verdict |
| --- | --- |
| Begin no round until every partition has answered | One dead partition stops all erasing, and soon every `DELETE`. |
| Ask as soon as the removal commits | It only shortens the window. A retraction can commit while its partition is down. |
| Each holder writes its findings to a file before it trims, and the leader collects them | A restart loses nothing. But the file has the erased districts, so it needs its own erasure, after the round's. |
| Holders hear of the round, but their eraser waits for a permit | The scan would have to read below `erasing`, which every reader refuses. And its result would be right only if no other path had dropped a row, which a replica cannot check. |
| **The ledger holds the order back from that partition** | Chosen. |

A partition that has not answered is in `Removals::held_back`, and its workers see the `erasing` of the round before. To them nothing has begun, so the usual scan serves, however late it comes.
A replica answers only if neither its state nor its notice on disk has reached the removal. So a mistake in the holding back would leave a gap wide, and could not make it too narrow.

Meanwhile a provisional gap has the districts of the absent partitions alone. A look back that meets it is a 503, or waits, since a 410 tells a client to give up.
Provisional gaps are not joined with others, since a joined gap cannot be narrowed. With 128 of them the leader asks without waiting for a round, and beyond 2,048 a new one is final at once.

Two things were not obvious.

- The hold was first to be for a whole worker, which needs no new field in the feed. But a worker may join a held partition after it has erased another, and its `erasing` would then go back.
- Key directories rely on all replicas of a partition knowing of an erasure from one snapshot on. So a release counts as a new order, and moves `erasing_since`.

A partition that is up and cannot tell, as when all its replicas lack a batch, must still erase what it has. It gets 30 s or a sixth of `erase_within_ms`, whichever is longer, and its gaps then stay wide. A lone replica does not start that clock, since it cannot erase without a second one.

## Keyed tables

Once a retracted row is gone, a version that it had superseded may count at an old snapshot, and that one may lie in another district. The replica reads the retracted rows' keys, and has the resolver's search find their other versions.
The list of superseded rows would be cheaper to read. But a mark names only one of the rows that outrank its own, and does not have its district.

All versions from before the retraction count, also those that had outranked the retracted row. That bars a district needlessly only if the same key has moved twice.
The same search finds the versions that came while a `DELETE` ran. They used to have a gap of their own, as wide as the `WHERE`.

## A district without rows

The ledger must forget a value whose last row is erased, so such a gap used to have all values. It now keeps the others apart, and the fact that it has forgotten some. A query that names none of the others is answered if each of its values has a survivor within its times.
A forgotten value has none, and neither has one that never was. We first meant to go by the ledger's own list of values, but an erasure may widen a value's span of snapshots, so one that had come back would have passed for old.
A table with more values than the ledger lists, or with a loss, forgets them all as before.

## A joined customer

We expected that a keyed `DELETE` had lost its criterion. It had not: `WHERE c.meter = 1` was answered, and `WHERE r.meter = 1` was refused. A filter is carried across a join only to a long table, so that short ones can be shared, and the whole table includes the erased row.
Past an erasure it is now always carried. And a keyed `DELETE` that lists its keys has the key as its criterion, whatever has picked them.

A bill that picks its customer by another column, such as the name, is still refused. Whether the erased customer had that name is just what was erased.

## What the checks showed

A history of seed 990003, with 13 faults and 1,728 looks back judged, had no refusal for an erasure that the judge could not explain. It had three for retention, from [another cause](bugs/looks/truncated-batch-expires-and-bars.md).

The case of the `DELETE` first failed with a 503: a look back past an erasure asked every partition, the absent one too, since no zone map was trusted to have all its former values. Now only a shard that has forgotten a value since that snapshot is asked regardless.
