# What a batch costs besides its readings

*This is about work that was [never released](unreleased-work.md). [Most of it came back](fewer-wake-ups.md) under version 12.*

**The problem.** At the small scale a batch moved 1,550 B, of which its values' entropy in two copies is 460. In batches of 50 it moved 410 B against 120.
We recorded every `send` of three clusters and decoded the frames: the small scale, batches of 50 on nine nodes, and twelve nodes at the full scale's density.
That showed what follows, and [a bug](bugs/saving/overtaken-opening-ends-a-stream.md) that cost bulk loads a fifth of their copies.

## One code for a packet

A commit has about 20 B of news, and took 28 to 30 on each of its seven journeys. A reply that says only "done" took 3. Each row adds to the one above, and was replayed on the captures.

| bytes saved for a batch | small | full density | batches of 50 |
| --- | --- | --- | --- |
| [heads and bodies in one code](../crates/net/src/tcp/header_compression.rs), odds that learn fast at first, a place's former value, learnt literals, no flags within a hash | 39 | 43 | 36 |
| after a wrong guess, the place that fits the last bytes best (`crates/net/src/tcp/history.rs`); tuned contexts | 67 | 93 | 118 |
| a list that has saved much is not given up after 28 wrong guesses | 67 | 93 | 133 |

A commit now takes 20 to 24 B on fresh runs, a poll 1 to 4, and an empty reply a bit or two. A connection keeps up to 17 KB for each kind of message that it has carried much of, where it kept 2.6.

- **Odds for each field lost to odds by the last three outcomes**, which all fields share. Most connections carry too few messages to teach each field.
- **The gain on lists swung between 67 and 118 B with one threshold.** We took that for a bad lineage of places. It was one odd record that ended the guessing, and left the rest of an entry uncoded. Since the last row it is 132 to 133 for all of them.
- **The place that is about to be written fitted perfectly**, since it is compared with itself. A connection's first list was then not compressed at all.

## A page when a query leaves

Since [one hub refreshes the dashboards](shared-refreshes.md), two replicas of three get few queries. Their pages left with the reply to a commit, each drew a poll and an ACK, and an ad hoc query still found them stale.
Under a steady load batches now [gather](../crates/ledger/src/feed.rs) for half a second, and a query that leaves for the worker has the page made at once. A worker that has missed a copy gathers nothing until it has all again.
The price is that it may learn of the first missed copy after 0.9 s in place of 0.4.

- **Letting the worker judge whether it is being queried** gained next to nothing at the small scale, where an ad hoc query comes each second: 65.9 KB/s of headers beside 66.7.
- **Gathering for 1.2 s** would spare half a packet more at the full scale, by reckoning. Six tests hold that a replica knows of a commit within a second, and that slack was kept. So the time counts from the oldest news, and not from the poll.

## The model of values

These are bits a value from the model alone. Each row adds to the one above.

| | lognormal: round 2 | rounds 3 to 7 | after 60 | Swiss: rounds 1 to 7 | after 40 |
| --- | --- | --- | --- | --- | --- |
| before | 9.078 | 8.884 | 8.686 | 8.737 | 6.601 |
| a pool counts each symbol once (**kept**) | 9.076 | 8.877 | 8.686 | 8.600 | 6.599 |
| a pool of pools; a table trusts its pool as far as χ² allows (the second is **kept**) | 9.074 | 8.858 | 8.684 | 8.573 | 6.598 |
| finer pools; a young level is drawn towards the usual one (the second is **kept**) | 9.012 | 8.838 | 8.684 | 8.612 | 6.593 |
| the grade's place within its doubling as context | 9.003 | 8.825 | 8.662 | 8.648 | 6.595 |

The last cost counters and young Swiss series about as much as it gained, and is in `9ee8ef27` only. A level that remembers 32 values gained 0.01 on one set and lost it on the other. **The model has under 1% left on these values.**

## Topics on disk

In a block of a million Swiss readings, a tile has four rows of each meter.

| bits a row | before | after | by |
| --- | --- | --- | --- |
| times in ms | 15.0 | 13.7 | the distance from the last time plus a *period*: **only in `4db02868`** |
| values | 8.7 | 8.0 | a width and a power of ten for each series (`crates/codec/src/block/short_runs.rs`) |
| rows of each series | 0.5 | 0.2 to 0.3 | modelling them |

By their entropy, a unit alone would give 8.2 bits and differences 7.8, against 7.4 for these frames. With all three the block took 3.45 B a reading.
But in two pairs of runs, scans by tariff took 8 and 11% longer, and scans by minute 18 and 24%. Three nodes missed 3.5 B all the same, so the period was taken out again. That adds 0.16 B, by reckoning.

The 0.4 B that three nodes took beyond one block was the staggered first flush, which left one round in a segment without series until the next merge. A flush is no longer cut short while copies come at a burst's pace.
A slower load still has it, which is probably the worst run below.

## CPU: what was tried

| | beside the usual 12.4 and 13.6 µs a reading at the full density |
| --- | --- |
| the binary's code in huge pages (84 MB were mapped so) | 14.3 |
| a rarer collection of jemalloc's thread caches | 14.0 |

Splitting plain lines of NDJSON (`crates/ingest/src/check/plain_json.rs`) without serde was kept. The splitter is still 17% of such a batch, and matching names 7%.

The profiles are flat. In batches of 50, system calls take 17%, HTTP with the check 13%, the ledger's state 7% on six voters, flushes 8%, deltas 7%, syncs 5% and header compression 4%. When saturated, no function has 6%.

## What it came to

`febcaf38` and the code of `05c49aad` ran in turn, three times each unless fewer figures are given. The machine had a load of 100 to 250 on 32 cores, and the new build was incremental.
The small scale had three hours of history and ran for 20 s, at an hour when a value's entropy is 1.17 B and not the day's 1.09. Bold misses its aim.

| | `febcaf38` | now | aim |
| --- | --- | --- | --- |
| small scale, KB/s | 206.7 to 206.8 | **142.7, 145.1, 151.2** | 140 |
| cores | 1.99 to 2.21 | **1.14, 1.27, 1.30** | 1.2 |
| packets a batch | 19.0 to 19.3 | **11.0, 11.3, 12.3** | 8 |
| batches of 50: B a reading | 10.7 to 14.3 | **7.07, 7.11, 7.17** | 5 |
| µs a reading | 22 to 43 | **23.5, 24.0, 25.3** | 8 |
| twelve nodes at the full density: KB/s; cores | 151.6; 0.92 | 125.9; 0.52 | |
| saturated, µs a reading | did not finish in 110 s | **1.27** | 0.7 |
| Swiss values: a copy; at six decimals | 1.26; 1.71 | 0.85; 0.85 | 0.9 |
| their disk; at six decimals | 1.6; 1.7 | 1.15 to 1.19; **1.21 to 1.27** | 1.2 |
| four more columns: a copy | 5.19 | 2.24 | 3 |
| a topic with times in ms: a copy; disk | 8.91; 8.60 | 2.87; **3.62, 3.95, 3.96**, with the period | 3.5 |
| with whole quarter hours: disk | 7.72 | 3.03 to 3.06 | 1.9, and 1.2 for its order |
| web log: µs a row; B stored | 8.6, 10.1; 11.5, 11.7 | 4.4, 5.2; 11.2, 11.6 | no worse |
| 200,000 rows, ns each: CSV; NDJSON; Arrow; Parquet | 611; 1,087; 312; 395 | 512; **807**; 244; 291 | 3 times the best |
| pandas' `to_sql` of 10,000 rows, s | 9.2 to 13.4 | 1.8 to 2.5 | |
| a topic's scan, ns a row: by tariff; by minute | 10.5; 12.6 | **24; 65**, with the period | no slower |

The worst run of the small scale stalled, with p99s of 553 ms for writes and 333 for Q1; the others had at most 157. Before these changes one run of it moved 154.0 KB/s on 1.17 cores, and one saturated run took 1.24 µs.
**So bytes fell by about 7%, and by 15% in batches of 50, and CPU did not fall.** The full scale was not run.

**Scans of a topic are slower than they were without series**, and were before these changes: 22.5 and 53 ns. In a profile no one cause stands out. By tariff, decoding the values takes 40%, half of it in pco, and the filter 15%. By minute, rebuilding each row's time takes 27%, numbering the minutes 17% and truncating them 12%.

## The rooflines of what is missed

These are reckoned from the captures and the profiles.

| mark | floor of this design | why |
| --- | --- | --- |
| 8 packets | about 9 | A lone batch takes five for its copies and three for its commit, and a refresh one to three more. Each exchange ends in a bare ACK. |
| small scale, 140 KB/s | about 125 | Copies with their checks take 48, nine packets 51, seven journeys of a commit 14, and queries 11. |
| full scale, 5.1 MB/s | about 5.3 | Copies stay 3% above the entropy, or 4.43, and a thousand batches add 0.9. |
| batches of 50, 5 B | 5.3 before any packet | Two copies with their checks take 131 B, and 20 B of a commit make 6.3 journeys. |
| a topic's disk, 3.5 B | about 3.3 | Times with their ticks need 14.5 bits, values 7.4, and labels 3 to 4. |
| 7 cores; 8 µs; 0.7 µs | [as before](packing-once.md) | An idle node takes 2 to 3 ms a second, so 600 take 1.5 cores before any batch. No step is large enough to matter alone. |

Link-time and profile-guided optimisation suit a flat profile, and have not been tried.
