# Repeated queries

**The problem.** A repeated dashboard query moved almost no bytes, but cost 2.7 ms of CPU. It was planned in a sandbox, compiled, read from the cache of partials,
sent to the sandbox to be sorted, and written out value by value, even when nothing had changed. And one client in a loop waited for the ledger's tick whenever batches arrived.

[`scripts/peak-queries`](../crates/workload/scripts/peak-queries) asks the dashboard mix at the small scale while its readings arrive, on ten cores that the nodes share with the clients.
These are single steps of 4 s on a quiet machine: 6069ae0 before, and 79dc1eb after. CPU is that of all nodes, the 0.8 cores of ingest included. No answer was stale, and of one in 32 none was wrong.

| clients | before, HTTP | after, HTTP | after, PostgreSQL | after, no caches: HTTP; PostgreSQL |
| --- | --- | --- | --- | --- |
| 1 | 48 a second | 960 | 845 | |
| 16 | | | | **485; 502**, at 19 ms each |
| 64 | 1,813 | 20,338 | 18,719 | 460; 461, outside the latency limits |
| 256 | **3,067**, at 2.9 ms each | | | |
| 512 | | 38,825 | 35,138 | 429 |
| 1,024 | | **46,426**, at 0.12 ms each | 40,192 | |
| 2,048 | 1,764, and most refused | 41,234 | 38,492 | 399; 402, and half refused |
| 3,000 | | 46,468, with a p99 of 140 ms | **42,018**, at 0.16 ms each | |

The main number went from 0.233 to 0.229 MB/s, and its CPU from 2.47 cores to 1.75. A query costs under 0.2 ms only where many share a tick's read and its runs.
One client alone pays for a round of the ledger each time, which is mostly the waking of threads on three nodes: 0.67 ms at the deep scale (`--measure dashboards`, where it was 2.7),
and about 1.6 ms here. Only a lease would spare that round, and a lease trusts clocks.

## What is kept, and why there

**Whole results, judged by the ledger alone.** The first idea was to have the cache of partials say which of its cells had changed. But the ledger already knows each batch's times and `cluster_by` values,
which proves most results unchanged. Where it cannot, the plan runs, and comparing its rows with the last ones finds what changed. So the result cache knows nothing of fragments' plans, and works for any shape.
The comparison is by position. A result whose rows shift, as when a bucket leaves the front of a window, is written afresh.

**One run at a time for each text.** Its cost then does not grow with the crowd, which is why throughput holds past the peak. A statement takes one of the gateway's 256 places only when it plans or runs.
While each that waited for the ledger held one, three gateways could not pass 22,000 a second.

**`now()`.** The sandbox could have worked out until when a plan holds. That needs every function of time to be monotonic, and adding a month or changing zone is not. So the node evaluates the plan's readings of the clock instead.

**The whole `WHERE` is the parameter, and not each literal.** A literal's value can decide its type (`3000000000`), the form of a comparison (`n > 1.5`) or a column's type (`round(x, 2)`), so a plan with literals as parameters needs
a list of the exceptions. A condition is only ever a boolean. It also serves lists of any length. It spares less, since the statement is still parsed and its condition typed.
Templates replace the half-made plans that a sandbox kept for each exact text.

| [`examples/repeating.rs`](../crates/sql/examples/repeating.rs), on a busy machine | µs |
| --- | --- |
| planning afresh; from a template; checking that a plan holds | 890; 510; 2.4 |
| finishing 24 rows in a sandbox; in a pipeline | 206; 6 |
| the same for 2,400 rows | 260; 46 |

**A loop is known by its connection.** The [metronome](ledger.md#one-beat-for-all) tells waiting clients from a fixed load only when they make nearly all requests, so any ingest hides them. A connection's own pauses do not depend on others.
Only reads skip the tick, so snapshots come no more often. Express reads cost bytes: 0.6 MB/s for one looping client, and 1.4 at the worst, with eight. A client that opens a connection for each query, or takes the gateways in turn, is left to the metronome.

## What went wrong

- **Quicker queries moved more bytes**: 0.258 MB/s against 0.241, all of it headers. The ledger's news for a worker waits to share a packet with the query that needs it. That had worked only because planning took longer than making the news.
  A query now overtook it, and the worker had to ask. A run now [waits for the news](../crates/ledger/src/feed.rs) that is being made.
- Collecting a result to keep it read a shuffle ahead of its client, which six tests of shuffles refused. A shuffled answer is now never kept.
- Without places for those who wait, an outage piled up queries without limit, which a test of clients that hang up found. While there is no leader, each takes its place on arrival, as before.
