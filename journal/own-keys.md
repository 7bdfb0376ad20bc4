# A home knows its own keys

**The problem.** With a key, corrections and meters that move, the full scale failed 78% of its writes, on 27 cores and 18.9 MB/s. Three things fed each other.

- Each worker asked a gateway about each of its meters after a start: 40 million look-ups, which took 17.8 cores at three gateways.
- Each hand-over refused the next commit of every sender of that shard. The sender then asked which keys had gone, and one that was 64 cessions behind forgot them all. So a slow cluster did more work than a quick one.
- A moved meter cost three batches in parts before it changed hands, and its history lay with whichever collector had come first.

The *slice* below is `bench --scale full --nodes 60 --collectors 2000 --ad-hoc-per-minute 0 --variant corrected --warm-up-seconds 30 --seconds 40`, with 100 batches a second, on six cores of a busy machine.

## The floor

A reading at home needs no message. A correction of a meter that has moved away must reach another partition: 1% of the meters have, so that is about 0.25 parts a batch, late batches included. The first row of each of the 111 meters that move in a second adds 0.11, one look-up and one hand-over.
So the slice cannot have fewer than about 37 parts and 11 looked-up keys a second at its workers, and needs no refusal.

## How a worker knows its keys

| option | |
| --- | --- |
| Keep the cache of owners on the disk. | It would serve a restart, but not a first start or a new replica. It would be one more file with fingerprints that an erasure must reach. |
| The feed tells each shard its claims. | 5 B for each key and replica, 600 MB in all, and the same file. |
| The intake scans its shard's series once, into a set. | It inherits erasure and expiry from the reader, but keeps every key twice, and a probe takes 120 ns. |
| **A committed row in the store's table of series proves the key, unless it is an exception.** | No bytes, no file, and about 5 ns a row in a producer's usual order. |

A worker still caches the own keys that it has had to look up. Without that, a replica that is catching up from an empty disk would look every batch up until it was whole.

**A worker has each exception's whole entry,** and not only its own times. A correction of a meter that has left then needs no look-up either. The commit names the feed's snapshot, which is good for any partition.

| where the exceptions come from | |
| --- | --- |
| An index by shard in the ledger's files | It needs a version, a first pass for older entries, and a purge after each erasure. |
| A poll of its own | About 200 B for each change and replica: 130 KB/s at the full scale, by arithmetic. |
| The whole list in the feed's first page | The feed, and so every query, would wait for a pass over the directory. |
| **Changes in the feed, from a ring in memory; the whole list on demand** | About 25 B a change. One pass serves all workers that have asked by then. A table that is younger than the worker needs none. |

Changes are no news by themselves, and come with the next page. A worker whose commit is refused ends its held poll, and has them after one round trip.
A gateway keeps its cache, and forgets the keys in the same ring before each use. That made the lists of ceded keys on disk useless, and they are gone. Workers of the last release are answered from the ring.

## No refusals

A key changes hands from ten seconds after the old owner's newest row, and a feed lags by two at most. The list of cessions keeps those from one second as one, so its 64 places reach back a minute of readings however many keys move.
A part that its owner cannot store is the exception: its keys are taken over without the lead, if all its rows are newer than the owner's.

Visits are no longer counted for each key. A few visitors in a batch's last round are handed over at once. Many are handed over if three quarters of a sample come again with later times.
**A wrong guess** was that one sampled key would do. One editor's batch in 200 repeats a given key by chance, and would have taken all its 200,000.

## Fewer and cheaper parts

**A meter that joins or leaves within a batch is claimed only for its own times.** The other collector takes the open side, with no cession. Claiming only the joiners would have left half of the history's parts.
It must be absent from two rounds, since 2% of single readings are missing. With one round, 1.6 million keys would have been exceptions. One move in twelve is thus missed.

Two rounds still take 0.04% of the keys for movers, which is one in every other collector. **That was first overlooked.** Such a collector's first late batch waited a tick for its claim: 2.7% of all batches, by arithmetic, and so in the p99. The slice showed it as 20 look-ups a second in place of 11.
Three rounds would have doubled the missed moves, whose late batches have parts for ever. So an open past is closed in the background once the meter reports live.

**A part of fewer than 32 rows travels whole, through the worker's gateway.** A worker's departed meters lie in all 200 partitions, so nearly each part opened three connections, of 180,000 possible ones. The slice has only 1,770, and hides that. The detour costs about 240 B a part. This rests on arithmetic, and was not measured alone.

## The model

[The claims' model](../crates/ledger/src/rules/claims/model/worker.rs) runs the real mirror under a lagging feed, a lagging store and restarts with an old disk. In 4.8 million states no row lies outside its owner, and each planted error misplaces one.

| planted error | steps to a misplaced row |
| --- | --- |
| An uncommitted copy is a proof. | 10 |
| The store knows of rows that are newer than the exceptions. | 11 |
| A restart lists only exceptions that are newer than the shard's rows, although a correction may commit after its hand-over. | 11 |
| A listing is used before the feed has come as far. | 14 |
| Rows prove a key although the store has not heard of their erasure. | 15 |

The first plan for erased rows was to let the commit name the store's snapshot. That fails if a row is committed between the doubt and the fence, and erased before the second search. So the mirror notes when a key last left it, and the store must have come as far.
With everything in one search the model ran out of memory. It has three now, and the worker's has one commit in flight at a time.

## What it gains

The slice with seed 11, one run each. The machine was building and testing meanwhile, so the cores are rough and the latencies say little. Each build has all the release's other changes up to it, so no row is one change's gain alone. No answer was wrong.

| | KB/s | of which the ledger | cores | history, s | writes that failed |
| --- | --- | --- | --- | --- | --- |
| `f42ef69f`, before | 2,880 | 1,570 | 3.87 | 51 | 37% |
| `41545b95`: the proof by rows, the lead, claims of some times | 744 | 59 | 2.42 | 33 | none |
| `5d674168`: parts through the gateway too | 714 | 49 | 2.03 | 30 | none |

The counts are each one change's, and come from the new metrics `keys_…`. Those before are from an earlier trial on cores that let the old code settle, after 85 and 200 s.

| the slice | before | after | by |
| --- | --- | --- | --- |
| refused commits a second | 42 to 67 | 0 | the lead, and exceptions in the feed |
| keys that workers look up after a start | 4 million | about 35,000 | the proof by rows |
| parts a second | 165 to 219 | 36 to 44 | hand-over at the first row, claims of some times, and one home for a producer |
| parts in the history | 40,000, by arithmetic | about 3,000 | claims of some times |

Workers look up about 25 keys a second, before open pasts were closed. The first 20 s have 3,000 more parts, for the meters that moved after the history's last round.

One run of `5d674168` at the full scale had no storm, and carried 1.9 million readings a second on 21.8 cores and 9.1 MB/s, of which the ledger took 0.97. Compilers had a third of the machine, so 9% of its writes failed, and it settles no mark.
**It showed one more cost that the slice hides.** Each worker's page went through the whole ring, which took 0.4 cores or more in the history. The ring has an index by partition now.

## Not done

- A gateway still reads the directory for each key of an editor's batch, 10,000 a second at the full scale. So it does for a producer's first batch, before that has a hint. A node that is gateway and worker uses no proof by rows.
- A worker that is sent other partitions' keys looks them up each time, at 9 B a key.
- A topic's producer never repeats a sample of its keys, so those stay where they are when its home moves for growth.
- Meters that have left for good stay exceptions until their rows are gone.
