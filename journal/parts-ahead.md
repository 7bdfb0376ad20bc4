# Parts ahead of the beat, and a cheaper commit

**The problem.** At the full scale, `corrected` had a median of 124 ms for writes against 100 for `keyed`, and a ledger of 532 KB/s against 193. Its six replicas of the ledger took 3.4 cores. A profile of `becfa041` with call stacks gave the causes below.
[The runs of the whole](keys-at-the-full-scale.md) have what they gain together. Optimised builds took a quarter of an hour and the machine was seldom quiet, so **no change was run in turn with its absence three times.** Each figure says where it is from.

## A batch with a part missed its beat

A small batch waits for its slot, and was routed only then. A third of the batches have a part, which takes two more hops through a gateway, and a seventh have a look-up. They overran the time that is left for copies, and took ticks of their own. They also lengthened the estimate of that time, so all others left earlier.

| option | |
| --- | --- |
| Leave more time before each beat. | Every batch would wait for the slowest kind. |
| Send the part with the commit, and let the gateway deliver it. | It spares two packets of eleven, but the part would follow the other copies, and always miss the beat. |
| Let the part ride in the log and the feed. | It would not be on two replicas when it is confirmed, and the ledger would hold rows. |
| **Route the batch and deliver its small parts on arrival.** If its slot has begun by then, it takes the next. | The wait was there anyhow. |

That passes the window by, so it is done only while the window has room, and for at most eight parts.

## An editor's parts left at once

Its 200 parts made 600 replicas decode and sync in the same moment. While requests crowd, each part after the sixteenth now leaves 4 ms after the last, or 4 µs for each of its rows if that is less. The batch takes 0.75 s longer, in which the replicas that are asked [search for its old rows](corrections-ahead.md). A batch of 2,000 rows is held up by 8 ms at most.

## The bytes of a commit

| for each of about six journeys, by a count of frames | B |
| --- | --- |
| a plain commit, of which 16 are its digest | 27 |
| the digests of 0.4 parts, and of the whole of 0.3 batches | 11 |
| the positions of the editor's rows, at 9 bits each | 12 |
| hand-overs | 3 |
| the rest of the parts, the route, and a span that no longer is one time | 17 |

A [compact commit](../crates/ledger/src/rules/compact.rs) says once what its parts share, puts the largest first so that the frames' coder keeps its place, and has times in seconds. The table is with that, and sums to 70 B. Side by side on 36 nodes, the ledger took 24.7 KB/s with all of this entry and 27.4 without, and the median of writes was 102 ms against 110.
**At the full scale no gain is shown:** about 480 KB/s in a calm part of a disturbed run, but 528 in the next run, against 532. The runs had other seeds and minutes of the hour, and the difference is not traced.
Columns for a whole entry would come to about 58 B, by arithmetic, which is 1% of all bytes. They were not built.

## The ledger's CPU

These are cores of all six replicas, in one profile each. The second is from twelve calm seconds of a disturbed run.

| change | before | after |
| --- | --- | --- |
| A [filter](../crates/ledger/src/storage/identity_filter.rs) in memory tells that an identity is new. The tree's own filters serve no range. | 0.22 | under 0.04 |
| A page of the feed is made from the entries in memory. | 0.23 | 0.11 |
| A shard's zone map is copied only if a commit widens it. It lists dozens of districts. | 0.27 | 0.21 |
| While the history loads, a command's keys are looked up together. | 2.04 | 1.18, at 0.85 of the pace |

The filter is made again when it is full, by one pass over the identities at a checkpoint. Until the first one after a start it passes everything.

The filter, the pages from memory and the compact commits are each compared with the plain way in a test. **No error has been planted in any of them yet,** nor has the story of a steady load with parts run without the routing ahead.

## What did not pay

The profile is flat and 83% of it is in user space, so misses of the TLB were the first guess. One run of the full scale gave each eighth of the workers other settings, and these are the cores that all would have taken.

| | usual pages of code | code in huge pages |
| --- | --- | --- |
| the allocator as it is, in two groups | 12.93; 13.54 | 12.57; 12.94 |
| its heap in huge pages | 12.69 | 12.59 |
| one arena, slower decay and larger caches | 13.35 | 12.98 |

Huge pages for the code gain about 3%, and add 80 MB or more to what counts as each node's resident memory. The other differences are smaller than that between the two equal groups. None was kept.
