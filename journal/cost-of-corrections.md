# What a stream of corrections costs

`bench --variant corrected` sends 2% of the readings again with other values, and lets meters move. It should take at most 1.5 times the bytes and the CPU
of the plain run. [Subtraction](subtraction.md) left it at two to four times, with the bytes untraced. [Corrections at the mark](corrections-at-the-mark.md) goes on from here, and has the cause that this entry did not find.

## Where it went

These are single runs at the small scale, on a machine with a load of over 100 and with a profiler attached, after 85 s of warm-up. The rows *after* have changes 1 to 3.

| KB/s | all | TCP/IP | ledger | feed | copies | queries | cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| plain, before | 160 | 65 | 20 | 6 | 52 | 16 | 2.18 |
| plain, after | 167 | 71 | 21 | 6 | 53 | 16 | 1.96 |
| `corrected`, before | 379 | 92 | 38 | 11 | 63 | 175 | 4.44 |
| `corrected`, after | 300 | 96 | 40 | 12 | 65 | 88 | 3.46 |

After only 15 s of warm-up the same run took 484 KB/s, because the first hand-overs had not happened.

The guess was that rollups and memos took the CPU. It was wrong: 54% went to Q5, the three ad hoc scans a second, and 6% to finding the superseded rows.
In the plain run Q5 took 44%. In `keyed`, all functions that deal with keys took 3%.

## The floor

The mark allows 80 KB/s over the plain run.

| what | least | why |
| --- | --- | --- |
| copies | 4 KB/s | 400 corrections a second, two copies, about 5 B for a key, a time and a value |
| refreshes | 7 to 22 KB/s | a group and two values, about 6 B, to three gateways, for one shared fragment or for each of three |
| Q5 | 11 KB/s, and its estimates | 3.8 KB for the exact statistics of a query, as measured |

So the mark can be met in principle. But saving takes 59 of the 80 today, for the parts of batches whose meters have other owners, and Q5 takes about 70.
Meters that move put each district on several partitions, so no worker can finish a group. One Q5 then moves 2.3 KB for its counts, 8.3 KB for its distinct meters
and 17.5 KB for its quantiles.

## What was changed

1. **A correction travels as its two values** ([edits](../crates/query/src/partial/edits.rs)). It is nearly always alone in its district and hour, so it went as two groups of
   states, with a tally that had not changed. Now it takes at most 8 B. This is the only change to the queries' bytes: 175 to 88 KB/s, of which Q5 has about 70.
   A row that moves an extreme or a set still goes as states.
2. **A batch's few rows of other times have [tiles of their own](../crates/codec/src/block/ticks.rs).** Each corrected time was a tick that nearly all series lacked, so
   every scan of the tile decoded a list of the rows that are present. Masks of superseded rows, 17% of the CPU, are now made only for the ticks that a scan wants. The format is the same.
   A stored row went from 2.44 to 2.30 B.
3. **Runs of small logged batches are [scanned as one block](../crates/store/src/coalesced.rs).** Opening a batch took ten times as long as scanning its 200 rows.
   This is the only change that the plain run sees: Q5 fell from 44% to 23% of its CPU, or from 0.97 to 0.45 cores. The total fell by only 0.22 cores, on a machine
   whose load differed between the runs. Under `corrected`, 2 and 3 were measured only together.
4. **A meter is [handed over](../crates/ingest/src/intake/visitors.rs) after one batch of many rounds.** It took three batches, whatever they held. A collector that reports daily
   then sent parts to other owners for three days, and the benchmark's history left most moved meters with their old owners. Its gain was not measured by itself.

## On a quiet machine

The pair above gave 1.8 times the plain run in both bytes and CPU. That did not hold. These are single runs at 5ac8bedd, which also has change 4 and
[shared refreshes](shared-refreshes.md). They had new seeds, and ran side by side with each other and two other clusters.

| small scale | KB/s | of which queries | cores | Q2's p99, ms |
| --- | --- | --- | --- | --- |
| plain | 155 | | 1.49 | 125 |
| `keyed` | 154 | | 1.53 | 125 |
| `corrected` | 621 | 431 | 3.24 | 234 |
| `kafka` | 1,230 | 747 | 1.98 | 133 |

**`corrected` took 4.0 times the bytes and 2.2 times the CPU, and misses both marks.** Its last quiet run had taken 714 KB/s, with 362 for queries, and 6.4 cores.
The gateway that refreshes for the others received 393 KB/s, so something there is probably gathered again and again. The cause is not known.
It may lie in the sharing, in change 4, or in the seed. The next step is to run several seeds with sharing on and off.

At the full scale, `corrected` had not ended within 400 s and gave no figure. `keyed` has not been run there.

## Not built

- The partition with most of a group's rows could send its sample only near the ranks that are asked for. By arithmetic that takes the small scale to 1.6 or 1.7 times the plain run.
- A search for more than 64 superseded rows skips the index of keys, and builds an index of series for each block.
- On a twentieth of the full scale (`--scale full --nodes 30 --collectors 1000`), copies are half of all bytes: 1.86 B a reading, against about 1.2. Queries took 98 KB/s before
  and 125 after, of 707 and 732. Q5 timed out in the second run, on a machine with a load of 160, so that pair shows no gain and proves no loss.

## Shared refreshes are not the cause

Four runs side by side on afb63b49, at a load of over 300, of which none counts: seed 11 moved 1.11 MB/s with shared refreshes and 1.63 without, and seed 12 moved 1.55 and 1.57. Queries took 0.80 to 1.34 of that. So the excess comes with or without sharing, and is larger on a starved machine. Its cause was [a bug](bugs/query/corrections-of-several-batches-void-the-cache.md).
