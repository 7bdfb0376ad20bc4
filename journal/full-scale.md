# The full scale

The figures are in [docs/performance.md](../docs/performance.md). This is what we expected, what we met, and what is still wrong.

## What did not break

We expected trouble from the key directory of 40 million meters, from waves over 200 partitions, and from the ledger. There was none
on a healthy cluster. The first census took about 5 s and 140 MB for all three gateways together, a gateway stayed under 600 MiB,
and the leader used 0.15 of a core for 1,000 commits a second. One gateway a site is enough: it used 1.4 cores.

## What was changed

**Scans.** Q5 takes most of the CPU. In a profile of its scan, about a third lay in the filter: DataFusion's `AND` copies the surviving rows
after each conjunct, then we copied every column again, and text was compared by a call for each row. Comparisons with constants now only make masks
([`filter.rs`](../crates/query/src/fold/filter.rs)), and only columns that are still needed are copied. Four Q5s over 218M rows went from 9,322 samples
to 5,599 on the same 30 nodes. Filtering on a block's roster came in between the two builds, and the machine was busy, so we cannot say how much of that is whose.
The largest item left, at 11%, is looking meters up in the lexicon.

**Who takes over.** The partition of the first worker that we froze went to n1, a gateway and voter, because ties went to the lowest id.
Among equally loaded workers, those that keep the ledger now come last.

## What is still wrong

**Frozen workers slow the dashboards.** With ten frozen in a gateway's site, the p99 went from 167 to about 600 ms, and to 1 s during their replacement. The waits come in
bursts of 5 s, with quiet between. Our guess, not confirmed: one wave serves all dashboards of a gateway and waits for its slowest partition. A frozen worker costs
it 120 ms and then several round trips to another site, a query may wait for two waves, and suspicion wears off, so that the worker is tried again.
A successor is also asked as soon as it is a replica, before it has its batches and rollup. The remedy would be to ask such a node
again only once a probe, off the path of any question, has shown it ready. A single frozen worker was not tried on separate machines.

**With too few cores, a lost site can bring the rest down.** We also ran 600 processes on one machine at a quarter of the readings, with data in memory and a load average of
90 to 500. The p99 was 540 ms before any failure, so the times say little. But 20 s after a site was killed, a compiler started beside the nodes. The workers' CPU rose from 6 cores to over 30,
the ledger kept changing leader, and query traffic went from 0.1 to 30 MB/s, as if the gateways had begun their standing questions or directories again. For two phases only a quarter of the load was
carried, and 16,802 requests failed or were never sent. It recovered by itself after the site was back. No answer was wrong and no batch lost. We did not find
the cause, and it did not happen on separate machines. In that run, killing a gateway or a site also made the other gateways refuse 82 and 207 queries with 429.

Repeated at `5fff571`, with an hour of history and no compiler beside it, losing the site failed no dashboard and their p99 stayed within 250 ms. Its return still
held queries for 5 s, and some were refused.

**A gateway that restarts takes its census again**, about 46 MB at this scale, and questions that count meters wait for it. When a whole site came back on one machine, they waited up to 6 s.

## What was not measured

Only 66 machines could be had, and only for one short run. So there is no run on 100 machines, none of ten minutes on end, and no return of a gateway or site
across a real round trip. That run's check recomputed Q5 over 8 billion rows instead of 40, to save time.
