# Less CPU for a scan, and for a copy

600 processes on one machine run out of cores, mostly for the ad hoc scan and the workers' copies. To see why without taking the
machine, the benchmark can run a slice of the full scale, in which each worker has its usual rows and rate:

```sh
tallyfold bench --scale full --nodes 12 --collectors 400 --phases everything --queries-per-s 100 --ad-hoc-per-minute 0
```

All figures are CPU time, on a machine that was busy with other work and has no counters of instructions. The same build differs by a
half from one minute to the next, so only neighbouring runs can be compared.

## The scan

Q5 with ten thresholds over 15.9M rows on six nodes: six hours of history, and ten minutes' worth of batches of 2,000 rows, all settled.
The CPU is that of all the nodes, planning and merging included. Before and after ran in turn.

| ns a row | before | after |
| --- | --- | --- |
| Q5, first sitting | 30.6, 31.4, 38.3 | 16.4, 22.6, 24.6 |
| Q5, second sitting | 41.7, 40.9, 43.8 | 24.6, 21.5, 19.4 |
| Q5, third sitting | 38.3, 31.6, 33.6 | 15.8, 17.1, 18.4 |
| a sum by feeder, above a kWh | 32.5, 20.3 | 31.0, 17.3 |
| variance and distinct meters by tariff, no filter | 155, 138 | 136, 98 |

So Q5 is 1.4 to 2.4 times as fast, and 1.8 times over all nine pairs. We had aimed at twice. On the old build's segments the new one took
17.9 and 20.3. Batches in the log take the same path now, but were not timed apart.

The profile was flat before: pco 17%, copying and spelling out the roster's columns about as much, numbering meters and setting their bits 10%.

**A column is finished only for the rows that are picked** ([`unpacked.rs`](../crates/codec/src/unpacked.rs), [`lazy.rs`](../crates/codec/src/lazy.rs)).
A condition on text is tried on its few words. Bit-packed values and runs are picked straight from their coding. A copy in the log is read
as a page with no roster, so it gets all of this by the same code. Conditions were still only hints; see [filters](filters.md).

**Bins instead of pco** ([`bins.rs`](../crates/codec/src/bins.rs)), wherever they are at most 3% larger. pco decodes every value, at about 5 ns in the
profile above. Finding where each binned value lies takes 0.5 ns in a loop by itself, and only the picked ones are decoded.

| bits a value, for 6,000 lognormal ones with 3% zeros (a model of the coding, header included) | 16 bins | 32 | 64 | entropy |
| --- | --- | --- | --- | --- |
| bins of equal count, from the left | 11.16 | 11.04 | 10.96 | 10.73 |
| halving the bin that gains most | 11.10 | 11.04 | 10.94 | |
| **the same, with three places to cut** | 10.99 | **10.90** | 10.93 | |

The two clusters above held 102.4 MB of shards before and 102.3 MB after. Older segments are read as ever; an older build refuses the new coding.

**Each width has its own code to pack and unpack.** An `array::map` in the old loop was not inlined: 2.4 to 2.8 ns a value, against 0.9 to 1.0 for a
plain loop and 0.35 with the width known.

**Meters that come again are turned away before the bitmap** ([`members.rs`](../crates/query/src/fold/members.rs)), and dense ids are found by reading on from the
last one ([`integers.rs`](../crates/query/src/fold/keys/integers.rs)).

## A copy

A worker took 4 to 6.5 ms for each copy, with all that follows from it. 30% was the kernel, mostly for some 30 context switches; the rest was spread
thinly, and the largest function had 3%. So there was no one thing to remove, and these are each worth a few percent:

- A coding of integers is tried in full only if a sample speaks for it, and a constant column is known by one comparison of memory.
- Short words are numbered as integers, not by SipHash over their bytes.
- The search for a roster hashes neither close integers nor a column that the ids determine.
- A wave's or a rollup's fold is finished in its last step, and a job that finds a free core starts without a task to wait for one.

Together they gave about a tenth. In the one pair of runs that both kept up, side by side, a copy took 4.18 ms before and 3.77 after, and the
gateways 30.8 and 29.9 ms for a batch and its five queries. It was too short for a segment to settle, and the later build had other changes to the network too.
In four pairs that were starved of cores and failed queries, a copy took 4.1 to 20.5 ms before, and 2 to 27% less after. The bytes of copies were the same.

## Wrong guesses

- That reading on through 48 keys would beat the hash table for a filtered scan too (`a9440e8`, undone in `b5d9be9`). It took 14% of the profile
  where hashing had taken 6%: it reads every key of the lexicon, wanted or not. Sparse keys are now hashed in two short loops, so that their cache misses overlap.
- That a new coding would be fast by itself. With the old unpacking under it, bins were no faster than pco (`6abad7d`).
- That one thread for a worker's tasks, instead of two, would spare switches worth having: 3.99 ms a copy against 3.87, on a full machine.

## What is left

- Groups that change from row to row cost about 100 ns a row, for the general form of keys and a call into each state.
- An idle worker with data has 53 to 60 MiB of the program's own file resident, which all nodes of a machine share, and 23 to 36 MiB of its own. 4 MiB
  of that are the program's relocations. Nothing was done about either. After the runs above the later build held about 5 MiB more of its own; we did not find why.
- Thin link-time optimisation, with four units a crate, took 5% off Q5 in one run and nothing off a worker's resident memory. We left it off, for the sake of the build's time.
