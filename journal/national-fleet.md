# The regional and the national scale

*This is about work that was [never released](unreleased-work.md).*

## What only more machines can answer

Two of the regional scale's 33 partitions take 2.8 cores, so the whole needs about all that one machine has. A run there cannot tell a lack of cores from a flaw.

1. With cores to spare and 30 ms between sites, does `regional` keep its limits, and what comes first if not? One machine for each site answers that.
2. Does `national` keep them while a site is lost and returns? It has ten times the rows and ten times the queries.
3. On one machine that runs nothing else, do keyed tables carry the full scale once their homes know the keys, and does `regional` keep its limits?

The answer to all three is no. The separate machines were virtual, with eight cores each, and some lost up to half of their time to other tenants. Their traffic went through tunnels that take CPU too.
Every row below is one run. Their builds merged work that had not all landed, and all are older than the release.

## Two partitions on one machine

`cluster up --nodes 6`, and `bench --cluster DIR --scale regional --collectors 30000`, on eight cores of a busy machine. Each partition has its true 15,000 producers.

| | at first | after |
| --- | --- | --- |
| until the cluster is at rest after the load | 215 s | 7 s |
| Q5 at rest, CPU for 18 million rows | 587 ms | 230 and 257 ms |
| dashboards that failed | 56% | none |

Three changes came together, so only the profiles tell them apart.

| cause | share of the CPU | change |
| --- | --- | --- |
| A search for keys probed each of a block's 800 ticks for each of its 3,200 series. | with the next, 74% after the load | It walks a series' rows where that is shorter. |
| By calculation, the newest times of 750,000 meters took 26 MB of an allowance of 24. All had the same time, so all were forgotten, and every row had to be searched for. | | The table grows by eighths, and masks have 1/32 of a node's memory instead of 1/64. The cliff is now near 1.8 million meters a node. |
| Each scan looked all superseded rows up again. | 55% of Q5, and now 16% | A tile's losers (`crates/store/src/masks/losers.rs`) are cached, and patched from the list's log of changes. |

We first blamed the search's page faults on the first row. They came from a fourth cause, which showed again only when a site returned during a catch-up: a search gathered all its keys once for each batch of a block, and took 78% of those workers' CPU for minutes. It now gathers them once. That fix was not measured.

## `regional` on nine machines

Each site is a machine, with 30 ms between them once the history is loaded. Phases last 120 s. No answer was wrong in either run.

With Q5 three times a second, as the scale has it, the cluster took 49 to 52 cores and failed 60% of its dashboards, and 87% with lookups. It held 32 elections in five minutes ([causes](overload.md#elections-in-an-overload)).
Q5 took half of the CPU. That build also [gathered whole partials after corrections](bugs/query/corrections-of-several-batches-void-the-cache.md). The rate of three was not tried again without that bug.

The second run had that mended, and Q5 once a minute. It loaded 297 million rows in 237 s, and no request failed.

| phase | MB/s | of which headers; ledger; copies; queries | cores | p99 of writes; dashboards; lookups, ms |
| --- | --- | --- | --- | --- |
| `dashboards` | 2.23 | 0.93; 0.64; 0.39; 0.19 | 12.2 | 194; **476** |
| `everything` | 2.88 | 1.29; 0.75; 0.40; 0.26 | 17.2 | 223; **291**; 203 |
| `catch-up`, 1.06 million readings a second | 6.63 | 1.41; 0.92; 3.55; 0.55 | 28.6 | 230; **765**; 212 |

- A reading takes **26.8 B** with dashboards, where the aim is 6. Copies alone take 4.7, and the 18 replicas of the ledger 7.7. So the aim needs fewer replicas of the ledger.
- A lookup adds 324 B and **2.5 ms** of CPU. Q5 took 1.1 to **2.2 s**.
- A dashboard's median is 190 ms and a lookup's 108. A shared refresh adds a round trip to the hub, and a wait for its refresh under way.
- The site with the leader and the hub was killed for 20 s in the last phase's warm-up. The other nodes' counters showed no refusal, and at least 93% of the usual answers in each three seconds. The longest wait was not recorded.
- In the first run, a third of the live readings repeated the history's last round. That was a flaw of the benchmark for a quarter of an hour after each half-hour, and is mended.

**Q5's roofline.** It takes about 13 ns a row here, against 1.1 on a dense partition, since a series has only twelve rows. Three a second over 300 million rows take 12 cores, and more as live rounds of three rows arrive. At the national scale it would be a hundred times that.

## `regional` on one machine

`bench --scale regional --ad-hoc-per-minute 1 --phases everything --warm-up-seconds 60 --seconds 540` ran on `baaefa48`, on the slower 32 cores of the last section. That is nine of the twenty minutes that were wanted.
It loaded in 653 s, and moved 3.11 MB/s on 17.5 cores. No answer was wrong, but **8% of the writes, 23% of the dashboards and 12% of the lookups failed**. The nodes counted 6% more bytes than the kernel.

Nearly all failures fell in 150 s, which began after five minutes and ended by themselves. The cause is not known. Merges in all partitions at once, and the host's other tenants, are the suspects.

## `national` on 36 machines

Each site has four machines, and four more run the clients. The three sites without voters had no delay among themselves. Q5 came once a minute.

**The load.** The 250 million meters were claimed in 24 minutes, at 2,600 to 5,600 batches a second. Later batches went at 6,000 to 8,300. Gateways took about two cores each, and workers next to nothing.
One client gave up after a minute of 429s for one batch, which ended the run at 2.58 of about 2.97 billion rows. The cluster was then healthy. The fullest partition had 1.26 times the mean, a gateway's ledger took 3.5 GB of disk, and a gateway at most 640 MB of memory.

**The live load** ran on those rows for 270 s after 90 of warm-up, from a client that was changed to skip the history. So **its answers were not checked**, and it knew no homes: every batch entered at a gateway, which a real fleet's would not.

| | due | carried |
| --- | --- | --- |
| readings a second | 833,000 | **398,000** |
| dashboards a second | 2,970 | **680** |
| lookups a second | 20,000 | **9,700** |

It moved 25.1 MB/s on 107 cores. A request took about a second at its gateway, so the clients' limit of requests in flight turned the others away. All four Q5 timed out, and elections came several times a minute.
A site with a voter was killed for 50 s. The rate of answers fell by about a fifth, and recovered. With the limits broken already, that says nothing about the wait of two seconds.

**The bottleneck** is in the gateways, which took 1.5 to 2.9 cores each while the workers' machines were two thirds idle. No machine was full, so we suspect the ledger's serial steps, but have not shown it. In one gateway's profile:

| | share | what might remove it |
| --- | --- | --- |
| compacting the ledger's index at each checkpoint, on one thread | 20% | a tree of its own for the directory's pages, and fewer checkpoints |
| reading a page for each key's owner | 11% | batches that go to their homes |
| looking back at 333 shards' totals, to tell whether a cached answer still holds | 9% | doing it once for each pair of snapshots |
| applying the log | 9% | |

## Keys at the full scale

`bench --scale full --variant V --phases everything --warm-up-seconds 120 --seconds 60` ran on `baaefa48`, on 32 cores without AVX-512 that lost a tenth of their time to other tenants. The plain load was not run there. No answer was wrong.

| | loaded in | readings a second, of 1.96 million | MB/s | of which the ledger | cores | writes that failed |
| --- | --- | --- | --- | --- | --- | --- |
| `keyed` | 114 s | 1.75 million | 5.50 | 0.31 | 16.2 | **15%** |
| `corrected` | 239 s | 0.50 million | 7.11 | 2.03 | 22.3 | **77%** |

The history enters at the gateways, so each home first meets its meters in the live load, and asks a gateway for the owner of each. For the first 90 s of `keyed` the ledger moved 5.5 to 8.9 MB/s, and only 160 to 350 of 1,000 batches a second were saved.
Then that traffic ended, and 840 to 890 were. So learning the owners is one cause, and **a restart of all workers should cost the same**. Whether the rest is this machine's slowness is not known. `corrected` was not taken apart.

Each key costs a gateway one read of a page. The next thing to try is to have a home learn all its own keys in one pass over the directory, which gateways could share among homes.
