# The full scale

The figures are in [docs/performance.md](../docs/performance.md). This is what we expected, what we met, and what is still wrong.

## What did not break

We expected trouble from the key directory of 40 million meters, from waves over 200 partitions, and from the ledger. There was none
on a healthy cluster. The first census took about 5 s and 140 MB for all three gateways together, a gateway stayed under 600 MiB,
and the leader used 0.15 of a core for 1,000 commits a second. One gateway a site is enough: it used 1.4 cores.

## What was changed

**Scans.** Q5 takes most of the CPU. In a profile of its scan, about a third lay in the filter: DataFusion's `AND` copies the surviving rows
after each conjunct, then we copied every column again, and text was compared by a call for each row. Comparisons with constants were changed to make only masks,
and to copy only the columns that are still needed. Four Q5s over 218M rows went from 9,322 samples
to 5,599 on the same 30 nodes. Filtering on a block's roster came in between the two builds, and the machine was busy, so we cannot say how much of that is whose.
Later the filter moved [into the store](filters.md) altogether.

**Who takes over.** The partition of the first worker that we froze went to n1, a gateway and voter, because ties went to the lowest id.
Among equally loaded workers, those that keep the ledger now come last.

**Frozen workers.** With ten frozen in a gateway's site, the dashboards' p99 went from 167 to about 600 ms, and to 1 s during their replacement, in bursts of 5 s.
Our guess was that waves kept meeting them again, and [hedging was changed](merge-tree.md#hedging-on-evidence) on that guess. The bursts are gone; one slow wave is left.

**Too few cores.** On one machine the cluster collapsed, for reasons that we first got wrong. See [overload](overload.md).

**A gateway that restarts takes its census again**, about 46 MB at this scale, and on one machine held queries for up to 10 s. It is now not *ready* until it has, and
the benchmark's client, like a load balancer, waits for that. The longest wait is then 0.7 s. Keeping directories on disk would also save the bytes.

**One slow machine held up every scan** of its site. Scans now [go where there is room](busy-replicas.md).

## Why a scan slows the dashboards on one machine

We had blamed priorities, and then a lock. A record of every switch of threads showed neither. During a Q5, threads of normal priority got 12 cores, no more than before, and a woken one waited 0.4 ms on average for 0.09.
That is little, but a wave merged each of up to 200 replies in a job of its own, one after another, and each job is two wakings. Now all that have come are merged in one.

| the longest wait of a dashboard in the second of a Q5 | mean of 12, ms | range |
| --- | --- | --- |
| before | 267 | 215 to 354 |
| Linux's idle class for the scans, set from outside | 215 | 129 to 290 |
| **one job for all the replies that have come** | 203 | 159 to 254 |

These are single runs over 500M rows. Another of the last kind, beside a compiler, had a mean of 236 and stalls of 0.7 s between the scans. The idle class was left alone, since beside any other work it would starve scans altogether.
Writes wait about as long in that second, so most of what is left lies in steps that both share, presumably the ledger's.

## What is still wrong

- A wave waits for its slowest partition, so the first to meet a frozen worker takes about 0.35 s. Asking two replicas always would hide that, and double the bytes of queries.
- A backfill at twice the usual rate takes the dashboards' p99 to about 450 ms. Batches have since got [a queue of their own](overload.md#a-backfill-beside-dashboards), which may not be all of it.
- A site that comes back costs its gateway's dashboards [about half a second](overload.md#a-site-that-comes-back). That was tried only on one machine.
- A successor keeps its own partition too, and so has twice the rows of the others.
- Rollups and lexicons are not kept on disk.

## A wrong suspicion

On 42 machines a backfill had brought waits of 10 s, which no node had logged. In three backfills on 101 machines the longest was 2.1 s. We still think that the first client's machine was at fault, and never proved it.
