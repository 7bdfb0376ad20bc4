# One table of series, and point reads

## The problem

At the full scale, finding the old rows of 40,000 corrections a second took 6.4 cores: 53 µs each, on each of three replicas. Each step opened its blocks anew, and decoded the
lengths, presence, bounds and labels of all a block's series for one row. The editor's batch made every dashboard wait. A home also asked the ledger about each of its own meters, since
nothing told it which series its shard had.

The floor for a correction is two cold probes and a small checked read, about 2.4 µs. The aim was 5 µs, with a few MB a node.

## What was built

| part | what it is |
| --- | --- |
| [The table of series](../crates/store/src/series_table.rs) | Each key's number, newest time, cohort and proven time: about 30 B a series. Keys are exact, where the resolver had only hashes. |
| [Proofs](../crates/store/src/resolver/proof.rs) | New rows prove their series as they are resolved. An erasure or a loss drops all proofs. The newest rows are read again when somebody first asks in vain, so only a home reads them. |
| [A block's guide](../crates/codec/src/points/mod.rs) | For each series and tile, its gaps, base and width, and a checksum for each KiB of packed values. It is made by the first correction, and cached. A point read is one walk through 16 series and one read of a page. |
| [A map of series](../crates/store/src/series_map.rs) | Runs of numbers in place of each block's hash table, which took 21 B a series. |
| [A large copy's guide](../crates/store/src/resolver/copy_guide.rs) | Its columns, packed in memory until it leaves the log. |
| [The pace](../crates/store/src/resolver/pace.rs) | A replica that no query asks lets a steady stream gather for 8 s or 65,536 rows. |

## The options

Only the first and the last were run. The others' figures are arithmetic.

| option | verdict |
| --- | --- |
| Keep opened tiles. | It took 160 MB a node. |
| Let the key alone decide, from a bitmap for each batch. | Every replica's rollups subtract the old value, so it is read in any case. |
| Cut tiles into stripes of series, in a new format. | Every scan would decode many small parts, and old segments would gain nothing. |
| Add a hashed index of rows to the format. | It serves any length of history, but takes 13 B a series and block. That is 40% of a flush, and 80% where meters report seldom. |
| Read each coded array of the present format by pages. | A row takes eight reads, and runs and differences allow none. |
| A guide in memory, made on demand. | Taken. No format changes, uncorrected tables pay nothing, and an erasure has no file to delete. By arithmetic it takes 1.6 MB for a flush of 2.8M rows, and about 10 MB for an hour of full segments with their corrections. |

## What it gains

`cargo run --release -p tallyfold-store --example corrections -- MINUTES` times one shard of the full scale. It empties the CPU's caches before each batch, and counts the wall time beyond that of a batch without
corrections, so a step's fixed costs are in it. The machine had a load of 40 to 130 on 32 cores, and each figure is the middle of three rounds in one run.

| µs a correction | before: 30 in a collector's batch | 1,000 in the editor's | after: 30 | 1,000 | 200,000 |
| --- | --- | --- | --- | --- | --- |
| 2 minutes of rows; two runs | 49; 55 | 30; 25 | 17; 21 | 15; 13 | 2.8; 3.3 |
| the same after a restart | 256; 268 | 42; 45 | 89; 15 | 21; 13 | 4.6; 3.7 |
| 20 minutes; two runs after | 101 | 52 | 30; 28 | 18; 13 | 5.3; 4.4 |
| the same after a restart | 253 | 72 | 22; 72 | 18; 19 | 4.9; 4.7 |
| 100 minutes: one full segment | 97 | 99 | 25 | 18 | 7.7 |
| the same after a restart | 308 | 130 | 62 | 43 | 7.7 |
| 200 minutes: two full segments | not run | | 57 | 44 | 9.6 |
| the same after a restart | not run | | 147 | 123 | 14 |

The last column is a batch that hits one district, and took 3.3 to 5.5 µs before, and 9 to 12 with a full segment. The first run after has only the blocks' guides. The second also has blocks that are laid out by the key, and the copies' guides, which that example
does not reach, since its history is flushed. The last four rows have the filter of marks too, and a faster making of guides. Without those two, the editor's corrections took 408 µs after a restart at 100 minutes, which was worse than before.

**The aim of 5 µs is missed,** except where corrections come by the thousand. What is left is flat: a dozen cache misses in the table, the index of recent keys, the list of batches, the marks and the guide, and some 300 µs for a cold step.

A tenth of the full scale, with the blocks' guides alone, took 2.35 cores and kept the limits: 174 ms for writes and at most 192 for dashboards. The store's own functions for keys took 0.14 cores of that, for 600,000 rows
and 12,000 corrections a second on all replicas. Their allocations, reads and unpacking come on top.

## What failed, and wrong guesses

- **The history is not in segments.** The first flush is staggered, so about half of it waits in the log for minutes, in copies of 24,000 rows. To sift and unpack those was the largest cost that the slice had left. Hence the copies' guides.
- **Proofs were first read at each start.** A test showed that a restart then read rows for nothing on two replicas of three.
- **Long runs.** A walk skipped the earlier series' ticks one by one, and a row's own time was a point read. A table with irregular times took 75 s for 480,000 rows. Ticks now have a length, and large blocks of such times are scanned as before.
- **Marks outgrow the cache before guides do.** A mark takes 48 B in memory, so 200 minutes have 115 MB, and each correction asks whether its rival has one. A run for 270 minutes did not end in eight. A filter of each page's keys now spares
  most loads. The other pages still push guides out of a cache of 80 MB, which is what the last two rows show.
- **Marks were first looked up for each key,** where the old search held a batch's for a whole block. Once a large batch's page had outgrown the cache, that decoded it for every key, and an `UPDATE` of 150,000 rows made its table
  unreadable for 20 s. No test had such a page with so many corrections; an independent check found it.
- **A batch with one key in two districts** reported only the first of them as changed, once each row had its own. The model's test caught it.

## How it is checked

The store's tests compare the winners with a plain model, under faults and with batches large enough for both kinds of guide. Six errors were planted: a wrong place in a block, a wrong row in a copy, a filter of marks that
admits nothing, a loop that passes an old row, a proof from an erased row, and a proof that outlives its erasure. The tests at first missed the last two, and each got a check of its own.

## Not built

- Pages of marks that stay packed in the cache, which would take a sixth of the memory.
- Point reads of doubles and of counters. Such a column is not packed by series, so it is decoded whole for each step, as before. Its keys and labels do come from the guide.
- Guides on disk, for corrections that are spread over more history than the cache holds. A miss reads all of a block, where the old search read one tile.
