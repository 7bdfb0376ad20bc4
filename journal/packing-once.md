# Saving with less CPU: waves, one proof, and a bulk load that is packed once

**The problem.** Saving a reading three times took 1.8 µs when saturated, against an aim of 0.7 and a floor of 0.2. DWARF stacks were mostly cut short, so we built with frame pointers.
Of 1.75 µs, flush and merge took 0.59, the coding of deltas 0.31, and rollups and key dictionaries 0.11. About 0.6 went on each batch and not on its rows: HTTP, tokio, the ledger, the allocator and the kernel.

## What it came to

Three runs each, in turn, on 32 AMD EPYC cores of a virtual machine that ran nothing else, with a real disk. The later build has other changes of that day too.

| | `7237ef64` | `13220481` | aim |
| --- | --- | --- | --- |
| `--scale deep --history-hours 2`: µs a reading | 2.23, 2.36, 2.67 | 1.69, 1.86, 1.74 | **0.7** |
| million rows a second | 4.7, 4.5, 4.2 | 5.6, 5.0, 5.4 | |
| bytes written for a stored row | 14.5 to 14.9 | 7.6 to 7.8 | |
| small scale: cores | 1.34, 1.48, 1.43 | 1.40, 1.57, 1.42 | **1.2** |
| KB/s | 161, 163, 161 | 162, 163, 163 | **140** |
| 40,000 producers of 50 meters, in their first live round: µs a reading | 28, 33, 32 | 27, 42, 30 | **8** |
| B a reading | 9.7, 9.6, 9.6 | 9.9, 9.8, 10.0 | **5** |

**So a quarter is gained when saturated, nothing at the real pace, and every aim is missed.** The last line's growth is in the ledger's bytes. Two builds that differ only in the header coder sent the same there, so its cause is not known.

## Each change by itself

The machine for these had three to five times more work than cores. So two builds always ran side by side on the same cores, and only their ratio counts. Each pair is one run.

| ns a row, in a loop over the codec | before | after | what changed |
| --- | --- | --- | --- |
| encode a delta | 73 | 42 | waves |
| decode it | 80 | 41 | waves, and a walk that counts on the next slot |
| write a flush's block | 44 | 30 | series are matched by stretches, small ranges need no hash, and units are sought only if a sample has any |
| verify it | 37 | 27 | it is decoded once, its totals are tallied in one pass, and its labels are laid out once for all digests |
| write a merge's block; verify it | 22; 33 | 17; 26 | the same |

On three nodes all those, and a copy's [single verification](../crates/store/src/batch_copy.rs), took 2.01 µs to 1.56. Packing once, with three small changes that were not timed apart, took 1.65 to 1.42. Flush and merge fell from 0.49 to 0.31 in that.

- **[Waves](../crates/codec/src/delta/values.rs).** Rows of different series are independent, so 64 go through each step of the model together, in SIMD lanes. A concentrator's batch has each meter several times running, and is coded round by round instead. Copies grew by 0.002 B at most.
- **One verification.** A replica hashed a copy on arrival and again at its first read. Now a quick hash of the bytes, taken before the first, vouches for the second. A flush still hashes what it wrote, against the ledger's digest.
- **[Packing once](../crates/store/src/burst.rs).** An open tile for live rows would keep 50 million of them in the log for over an hour, where a scan takes five times as long. In a bulk load that hour is a minute, so only there does the log grow. Keyed shards are left out, since each correction would search it.

## What failed

- **One comparison of vectors for the decoder's symbol.** The compiler split the 32 lanes four ways and joined them by shuffles, which took 42% of the model's time. Four shares in a word, compared by a subtraction, answer sooner.
- **A burst ended five seconds after its last batch**, and the benchmark takes three quiet seconds for rest. So `--web-log` on `13220481` showed 2.3 to 2.6 µs in place of 4.0, with its rows still in the log. That was no gain. A burst now ends in its first second without a copy.
  The deep runs above had flushed, as their 1.5 B a stored row show. With its flushes counted, the web log took 3.7 µs and 10.6 B beside 4.2 and 11.7.
- **A starved node never noticed a burst**, because its small flushes followed each other without a pause.
- **Giving each job to the thread that finished last** (`f84416d0`). tokio goes round eight threads with cold caches. But a slice of the full scale took 0.64 cores with that and 0.62 without, so it was taken out.
- **The allocator's options.** Huge pages gave 1.42 µs beside 1.52, and were left off since each of 600 nodes on one machine would round its memory up. A thread cache for blocks up to 256 KiB gave 1.47 beside 1.45.

## What is left

BLAKE3 over the digest's 53 B a row takes 8 ns each time, and no digest can change. No other function has 5% of the saturated profile. A log of series numbers would save about 0.1 µs by reckoning, at the price named in [series-dictionary.md](series-dictionary.md).

At the full scale's pace a worker gets five batches a second, switches context 105 times and takes 17 ms. Checking, coding and logging rows are a tenth of the cluster's CPU there, and queries and their summaries a fifth.
The rest is tokio, the kernel, the ledger and the allocator, each with cold caches. Seven cores would need about half the wake-ups, and no faster loop gives that.

## Producers that are too heavy for one partition

The `kafka` variant has four producers on eight partitions at the small scale, so each is cut into lanes. Such a producer got no home. Three gateways sent three copies of its batches, each from a dictionary of its own.
It is now [sent to a replica of each lane in turn](../crates/ledger/src/rules/homes/mod.rs), and a mere worker keeps the batch in the lane that it holds, so that offsets serve as numbers too.
Without queries the variant moved 476 KB/s before and 215 after, against a floor of 122. Those are single runs, after 4 and 8 hours of history. A copy still takes 4.8 B, where one sender needs 3.6.
