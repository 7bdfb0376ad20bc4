# One meter's history

## The problem

A lookup such as `WHERE meter = 17` asked every partition, since pruning knew only times and `cluster_by`. Even on one partition it was dear.
`tests/promises/benchmarks/one-meter-lookups.py` asks for random ids of 14 digits through the PostgreSQL port, checks each answer, and takes the idle cluster's share off.
A profile of one partition, where an average lookup took 4.1 ms, gave:

| share | where |
| --- | --- |
| 28% | the gateway's planner, comparing the fragment with up to 1,024 cached partials, one for each earlier id |
| 17% | the sandbox, planning the condition anew; a prepared statement is text with its values written in |
| 16% | the kernel |
| 11% | the scan |
| 5% | compiling the fragment, at the gateway and again at the worker |

## What was built

**Routing.** A keyed table's owners come from the ledger, by the whole series key and the window. For any other column the key directory vouches for a partition
that has not changed since it last registered. An uncached lookup first refreshes the others, and lookups of one tick share that refresh. A partition that does not register within 250 ms is simply asked.
A removed row stays in a directory until it is erased, so a look back is routed as safely as the present.

After 16 new keys a directory is made in the background. It lies in [pages on disk](key-pages.md), so a table of any size is routed.

**Telling lookups from dashboards.** Both name one key. Dashboards repeat theirs, and are served best from one partial that is grouped by the column. So a gateway keeps, for each column,
a moving share of the queries whose key is new. From a quarter on, they pass over both caches.

| rule | why it was left |
| --- | --- |
| every query for one key is a lookup | 200 stores' dashboards would lose their shared partial, and ten busy sensors their delta refresh. |
| cache a text the second time that it comes | With Zipf ids, the keys that come twice still fill the cache. |
| go by the column's number of values | That takes a scan, and says nothing of a few popular keys among millions. |
| a direct-mapped table of recent keys | Two hot districts in one slot would look new for ever. |

**One plan for all keys.** The sandbox says which constants of a text decide one literal of the filter and nothing else. The gateway then compares a new text with the old one, piece by piece.
Finding those constants by experiment, planning twice with other values, would be unsound: `least(5, 100)` passes. A column that is named in any other conjunct has no parameters,
since the planner weighs conjuncts against each other. A constant that is not plain, such as `'today'` or one with an offset under `TIMESTAMP`, is planned as before.

## Figures

These are single runs on a machine with a load of 15 to 160, which inflates CPU. The ranges are over sums by hour and rows, prepared or not.

| | before: ms of CPU; B | after |
| --- | --- | --- |
| one partition, 96 rows a meter | 2.7–6.7 | 2.3–2.8, under the profiler |
| eight partitions, no key (96 rows a meter before, 48 after) | 11.7–15.7; 1,330–1,360 | 2.7–3.3; 220–370 |
| the same with a key | | 2.0–3.1; 390–530 |

**The mark of 1 ms is missed.** Two hundred partitions were not run. Beside 50 batches a second the idle share could not be told from the lookups' on that machine.

## A wrong guess

The three hops to a compute thread on the gateway's side looked like the next gain. The profile has no futex calls at all, so they cost nothing.
What is left is flat: the kernel 26%, opening and scanning the segments 19%, compiling twice 5%, and writing times as text 3%.

## Among thousands of small producers

A partition of the regional scale has 15,000 producers of 50 meters, and is keyed and corrected. There a lookup took 16 ms.

| what it spent its time on | now |
| --- | --- |
| Opening each of the log's thousands of batches | A lookup leaves a Bloom filter of each for the next. |
| Each series of a block, which could have thousands of producers | A block takes at most 64. With both, a lookup took 6.3 ms at a load of 200. |
| Of that, 21% on parsing a segment's directories again | Segments stay open, within an allowance. |
| 11% on the masks of other meters' corrections | Only the named series are masked. |

What is left of that profile: the search for superseded rows 13%, opening tiles 6%, compiling twice 6%, folding 5%, and a flat quarter in the gateway and HTTP.

In a table without a key, each tick's lookups first refresh the directory from every partition that has changed. By calculation that is 3.6 KB a lookup on 200 busy partitions. Claims need no refresh.

## Two hundred partitions

One run of `--nodes 200 --lookups 6000` each, at rest, on 32 cores that four small benchmarks shared. **The bytes are within the mark, and the CPU is not.**

| | ms of CPU | B |
| --- | --- | --- |
| no key | 3.5–3.8 | 627–682 |
| keyed | 3.3–3.8 | 627–650 |

## Point queries

*This was first built in work that was [never released](unreleased-work.md), and was [brought back](#brought-back).*

A slice of the regional scale (nine nodes that are all gateways, 12,000 producers, 500 lookups a second beside the batches) had no hot spot. A lookup went the way of a query over 200 partitions, and each step took a little:

| share of all CPU | where |
| --- | --- |
| 17% | the scan, which evaluated its expressions and looked up its groups for each tile, and the marks of every batch there |
| about 17% | waking threads, for six or seven jobs |
| 11% | compiling the fragment, on both nodes |
| 10% | HTTP, through two routers |
| 4% | counting the WAL's batches, walking their Bloom filters, and hashing each segment's metadata |
| 22% | the batches and dashboards beside it |

To trim each step would have left most of them, so a lookup of one partition got a path of its own (`crates/query/src/point.rs`): a template that is compiled once, one call, and one job that folds all rows at a stroke.

| option | verdict |
| --- | --- |
| The worker sends the key's rows, and needs no plan | By arithmetic five times the bytes for hourly sums of five-minute readings. Not built. |
| The worker sends finished values | A mean takes 8 B where its state takes 3. So groups travel as they do on the long path. |
| The job runs on the socket's thread | It would spare two or three context switches of six, but a cold disk would then stall heartbeats. Not built. |
| A cache of decoded tiles | Each lookup has a new id, and a regional partition would need about 100 MB. Not built. |

With it came a count of batches that does not walk the WAL, Bloom filters that are interleaved, marks for only the batches that have the series, and one router. They were timed only together, and the shares above are what each could gain at most.
Fewer branches in decoding a tile, kept offsets of the key index, and no task to watch a small answer's deadline each had 1 to 3% in the profile. That is below the noise of these runs.

After a restart a gateway took its first 300 lookups for dashboards, and cached a partial for each. At 600 a second workers refused some, in four starts of six. A new key of a keyed table is now a point query at once.

### Figures

The machine had a load of 65 to 170 on 32 cores, and the same build differed by half from one run to the next. The runs of `bench` and of the script check each answer.

| ms of CPU | before | after |
| --- | --- | --- |
| that slice, live, in turn | 3.69, 2.30 | 1.64, 1.51, 1.23 |
| one partition of 15,000 producers, live, 300 a second | | 1.20 |
| the slice at rest, 1,000 a second, with the idle nodes' share | | 1.04, 1.16; 1.66 under the profiler |
| the same at 3,500 a second | | 0.78 |
| `one-meter-lookups.py`, 24 nodes: keyed; no key; no key and `--live 50` | | 1.46–1.96; 1.39–1.66; 1.34–1.72 |
| the same, 200 nodes, keyed | 3.3–3.8, on another day | 2.05–2.21, and 434–465 B |

**The mark of 1 ms is still missed**, but at the highest rate.

### The floor, and what is left

A lookup needs about 70 reads of the page cache, six system calls on sockets, and 100,000 small integers decoded, since a tile's counts are stored for all its 3,200 series together. With warm caches we estimate 0.25 ms for that.
But a gateway has only a dozen lookups in each beat, so it is likely that little is warm. A query that the result cache answers takes 0.39 to 0.49 ms at 1,000 a second or fewer, and 0.22 at 3,500.

Of what is left, a third is the scan, a fifth HTTP, a sixth the gateway's statement, and a sixth waking threads. No function has over 3%.
The script's eight clients ask in a loop, so nearly every lookup also pays for a round of heartbeats. Leases would spare that, and would trust clocks.
The next gain in the scan needs a new format: an offset for every 64th series of a tile.

A key that two partitions hold, a history of over some 9,000 rows, and windows or joins still take the long path. An unkeyed table still refreshes its directory from each changed partition on every beat.

### Brought back

`d69fee6e` has point queries again, from version 12 on. Only a lookup of the present takes them, so a look back and the first 300 keys after a start go the long way.
Compiling each template once within the ordinary path was considered. By the profile it would have saved 0.4 of 1.9 ms, and left the scan's evaluation for each tile.

`wide-gateway.py --seconds 8` ran for `becfa041` and `d69fee6e` side by side, three times, on six quiet cores each.

| ms of CPU for a lookup | before | after |
| --- | --- | --- |
| 33 partitions: at its gateway | 0.96, 1.14, 0.98 | 0.64, 0.47, 0.45 |
| in all | 2.25, 2.75, 2.25 | 1.55, 1.04, 0.92 |
| 333 partitions: at its gateway | 0.95, 0.87, 1.07 | 0.46, 0.42, 0.47 |
| in all | 1.77, 1.83, 2.37 | 0.78, 0.63, 0.86 |

**The mark of 0.5 ms is missed.** Those partitions are nearly empty. On three at their true density a lookup took 2.45, 1.66 and 0.97 ms, and at the [regional scale](regional-on-one-machine.md) 2.8, where a gateway has only 111 a second.
On a dense partition, asking which of a tile's batches have new marks took 0.13 ms. The test compares each point query with a scan, and caught a planted one that ignored its window.
