# Dense segments, and the scan over them

This is the format of version 0.1. [Series tiles](tiles.md) have replaced it.

A segment used to hold each batch as the copy that arrived: 5.27 B a row on the small benchmark, and up to 4 MiB of each
shard never left the log. The aims were 3 B, and Q5 on one core as fast as DuckDB. Three quarters of those bytes said
again and again which meter a row was about: a random id takes 26 bits, however it is packed.

## The options

One partition's share of the history: 83 collectors, 48 hours, 1.56M rows, six columns. Parquet is pyarrow's, with zstd,
and pco has its defaults; both take 65,536 rows at a time. The last row is from our own generator of the same distribution.

| bytes a row | Parquet | pco, a column at a time | skips by time | gives a batch back |
| --- | --- | --- | --- | --- |
| batches as they arrive | 3.04 | 4.71 | yes | yes |
| sorted by district, time, meter | 3.34 | 3.64 | yes | only with a permutation besides |
| sorted by district, meter, time | 1.68 | 1.28 | no | only with a permutation besides |
| **blocks with a roster** (100 collectors, indexes included) | | **1.44** | yes | yes |

Sorting by meter is smallest, but a question about six hours then reads all 48. And a batch must come back in its own
order, since repair and audit check its digest. Only the last row was built.

**Blocks by producer, pages by time.** A block takes all the batches of a few producers, about 65,536 rows, and keeps the
tuples that repeat (meter, district, feeder, tariff) once, in a roster. It is cut by time into pages of 4,096 rows or more.
So rosters get the repeats and scans get the pruning, and late batches need no rule of their own: they sort into a block's
first page. Which columns make the roster is found anew for each block, from the data.

**Rows point into the roster by stretches.** Numbering tuples as they appear would put each meter that was missing from
the first report out of place for good. So each new tuple goes after the one that it followed.

**The store still knows no schema.** A column's first byte had six bits to spare, and now says how it is coded.

**Each block is read back and compared before its copies are dropped.** All three replicas run the same code, so a mistake
in it would spoil all three. Batches that do not gain, or do not come back, stay as they were.

**Settling, mending and merging are one act**: read a span as copies, write it as a segment. That codes rows twice for a
merge, in return for one path to test. A shard that is quiet for a second settles its tail, from 64 KiB; four or more
small neighbours merge, up to 8 MiB of copies. One shard of a node does so at a time, beside the fsyncs and not before them.

**pco with 16 bins.** With its usual 256, choosing the bins was the largest cost of settling. Sixteen take 1.70 B for 1.66.
A coding of our own has since taken its place for most measurements; [cpu.md](cpu.md) has that, and the scan as it is now.

## Figures

`cargo run --release -p tallyfold-store --example shard`; 100 collectors of 200 meters unless it says otherwise. One run
at a load of over 100 on 32 cores, so the sizes hold and the times are rough: between runs they differ twofold.

| | as copies, B a row | settled | settling and merging, ns a row | scan of five columns, rows/s |
| --- | --- | --- | --- | --- |
| live | 5.54 | 1.57 | 620 | 62M |
| live, 250 collectors | 5.53 | 1.70 | 680 | 31M |
| live, 2,000 meters each | 5.24 | 2.31 | 340 | 39M |
| history, 12 readings a batch | 5.25 | 1.44 | 220 | 52M |
| scattered: 2,000 collectors, four batches of each | 5.54 | 2.76 | 990 | 40M |
| live, each batch in another order | 6.12 | 2.94 | 770 | 6M (16M in another run) |

`tallyfold bench --scale small` counts 1.57 B a row on its workers (seed 2, the history and 25 s of live readings).
At 10,000 rows a second in batches of 2,000, settling takes 0.3% of a core.

Q5 over the 4.7M rows in its window, on one node with `cores = 1` and no cache, asked over HTTP; DuckDB 2.0.1 with one
thread, in its own process, on data of the same distribution sorted by district and time. The best of 11 alternating runs,
in three sittings at loads of 28 to 130. The medians were up to 30% lower for us, and up to 58% for DuckDB.

| rows/s | Q5 | its moments alone |
| --- | --- | --- |
| blocks, every row decoded and then filtered | 23M | 30-31M |
| **filters tried on the roster first** | **38-41M** | 53-62M |
| DuckDB, the same column types, exact distinct count | 35-37M | 86-90M |
| the same with its `approx_count_distinct`, whose precision cannot be set | 43-44M | |
| DuckDB, district and tariff as one-byte integers, exact distinct count | 45-46M | 137-139M |

So on the same table we are level with DuckDB or a little ahead, in a quarter of its 6.9 B a row. We are behind where it is
given narrower types or a rougher count, and well behind on plain sums. The profile is now flat: pco 15%, numbering the
meters and setting their bits about 20%, copying text about 10%.

That store has since been [replaced](tiles.md), so these runs cannot be repeated. `tallyfold bench --scale deep` times Q5 and five other scans beside DuckDB.

`tariff = 'solar'` is decided once for each tuple of a roster, and only rows that pass are put together. At first that was a hint, and
the query filtered again what it got. Now the store [applies the whole filter](filters.md).

## Wrong guesses

- That skipping repeated ids before they are looked up, and filtering only the columns still needed, would gain a tenth.
  The medians of 25 runs were 133 ms without and 134 with, so it was left out.
- That the search for a roster could drop any column that doubles its tuples. If it began with a wide column of six
  values, it then refused the id. A test found that.

## What it costs

- **One flaw costs more.** A flipped bit used to cost at most one batch. Now it costs a page, or the block if it lies in the
  roster. They are fetched again like any others; data is lost only if every replica is damaged in the same rows.
- Reading batches for a peer decodes their pages and codes them again.
- A producer that comes back fewer than about twice in a segment gains little. 250 collectors of 2,000 meters on one
  shard would be near that; it was not measured.
- A batch is never cut, so one that spans many hours is read whole.
