# The late pieces of a scan

## The problem

At the full size two of 18 machines were last in half of the slow scans, and some ran at 95% while others ran at 67%.

**Who was asked.** A scan asks the replicas of its gateway's site, through four mergers. So each scan had six machines, and each worker one scan a second.
Dashboards are refreshed by one hub, which asks only its own site. Those six machines carry all refreshes and a third of the scans, which may be a part of the 95%.

**Why nothing moved.** A hedge needed a probe that took 60 ms, or 1.2 s without a step of any query. A crowded machine answers probes at once and serves refreshes, since only scans have the idle priority.
In a slice two workers took up to 8.6 s for a fold, and not one fold was hedged. A worker [declines](busy-replicas.md) only while an earlier scan is still running, which by then has waited a whole second, and it takes the next as soon as that has ended.

## Options

| option | verdict |
| --- | --- |
| Repeat a piece after a fixed delay. | Where all are slow, all work is done twice. Not built. |
| Repeat a piece that is late beside the others. | A partition that is merely larger would be scanned twice, every time. Not built alone. |
| Let a worker say that its scans wait for cores. | With 33 workers on eight cores all of them do. Not built alone. |
| Let a worker decline for a while after a slow scan. | Each return costs a scan that nobody repeats, and each refusal a round trip. Not built. |
| **Repeat a piece that is late, if its worker says that it waits, at a replica that says it does not.** | Chosen. The hedge already asks whoever is fitter, so it needed one more degree of health, and [a measure of lateness](../crates/query/src/hedge/pace.rs). |
| Repeat late refreshes too. | Beside four to twelve busy loops their median fold took 9 to 24 ms. Another site takes 30 ms more, and has no memos. Not built. |

Late is twice the time by which two thirds of the pieces had come, and 60 ms. Two of a site's six machines may so be slow. If more are, nothing is late, and only declining helps, which therefore stays.

A slow worker then gets a [respite](../crates/query/src/hedge/respites.rs) from scans, of 2 s at first, which doubles up to 64. Chance makes it up to twice as long, so a machine's workers return one by one.
A merger that has had its own piece folded elsewhere gets one too. Refreshes have respites of their own, for a worker that stalls and is outrun: its doubt used to be lifted by the next probe, however soon it stalled again.

Two things came with it. A scan's pieces are probed first when they are late, or after 480 ms. They were probed at 60, 180 and 420 ms, which by arithmetic is 1,800 calls a second at the full size.
And a repeated fold may not be declined, since the refusal came first and cancelled the fold that was under way.

## What it gains

`bench --scale full --variant corrected --nodes 18 --collectors 240 --phases everything --ad-hoc-per-minute 180 --round-trip-ms 30 --set cores=4 --set threads=2`, for 40 s, on three cores.
Two of the hub's six workers were moved to a fourth, beside four busy loops. Compilers shared all four, at a load of 40 to 400.

| | Q5: p50; p99, ms | Q2: p50; p99 | folds cancelled, in 165 scans of six pieces |
| --- | --- | --- | --- |
| before | 167; 2,012 | 115; 186 | 0 |
| before | 168; 2,040 | 127; 190 | 0 |
| after | 232; 619 | 125; 222 | 14 |
| after, at the highest load | 348; 913 | 137; 280 | 33 |

A third run of each could not start its cluster. With twelve loops Q5 had 385 and 6,415 ms before. It had 683 and 2,274 after, while a test suite took the other three cores too, and a seventh of all pieces were repeated.
**So the median rises:** a moved piece takes a round trip more, and where cores starve at random, repeats add to the work.

In the next runs those two workers were stopped for 400 ms about every 1.4 s. Each was measured for 60 s, and all have the rule for scans.

| | seconds in which a Q2 took over 300 ms | Q2's p99, ms |
| --- | --- | --- |
| refreshes have no respites | 27, 26 and 29 | 331, 333 and 375 |
| a respite is forgiven as fast as time passes | 20 | 319 |
| **an eighth as fast** | 5 and 3 | 252 and 218 |

The second was a wrong guess. Only some stalls meet a call and are outrun, so each respite had been forgiven before the next began.

**Not measured:** the full size, and so the bytes there. By arithmetic a repeat takes about 2 KB with its probes, so a slow machine's 33 workers cost 66 KB at first and under 1 KB/s once their respites are long. A moved piece has the same bytes as before, but they cross sites.

## One replica or three

Three partitions at their true density took 0.64 and 0.67 cores with clients at three gateways, and 0.55 and 0.53 with all at one. Q5's median was 127 and 115 ms, and 112 and 95.
So at most a fifth of the CPU is the price of three replicas that resolve at once and keep masks; some of that is the other gateways' own work.

To give each shard one scanning replica, with the shards dealt over the sites, would save that and spread each scan over 18 machines in place of six. Every scan would then take a round trip between sites, and send two thirds of its partials across. That was not built.

## What is left

- A merger is not repeated. One that is starved holds up the scan that finds it out.
- The asker remembers the respites, so a new merger learns them anew.
- A query with one partition has no other pieces to be late beside. Shuffles and streams follow the respites, but are not repeated.
- The dashboards wait some 200 ms for each stall of a worker that has no respite.
