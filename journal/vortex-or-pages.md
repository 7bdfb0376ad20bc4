# Vortex, or our own pages

**The problem.** Segments are to keep each measure as long runs of narrow integers, series after series. `vortex` 0.90 is a maintained file format with outside readers,
built on the `fastlanes` kernels. We could stand on it, or pack our own pages with `fastlanes` 0.7. We chose **our own pages**, and not for the speed of scans, which is about the same.

## The trial

Commit ecac2d9 has it, and `trials/vortex-or-pages/run` there repeats it. Both sides were given the same integers and the same kernels, so only the format differs.

- **Meters:** one hour of the deep scale without its late batches, which is 200,000 series of 180 readings. A cell is a `u16` above its series' least value, and 0 if the reading is missing.
  Series are sorted by width and then by tariff. A second file has each series' attributes, count and sum. Stats are one histogram for each group.
- **Web log:** 10M rows like those of `bench --web-log`, as dictionary codes and narrow integers.
- **Pages** are 100 lines: 8,192 values in eight blocks, each with a frame of reference and a width, and a CRC that is checked at every read.
- **Vortex** ran with its defaults (chunks of a megabyte), with chunks of 8,192 rows, and with its compact setting (pco and zstd). The last column has no layout of ours: it is the plain table, sorted by tariff, meter and time, under Vortex's own filters.

These are CPU times on one thread of a Xeon, with the files in memory, and every answer was checked. Each is the median of three runs in turn.
The machine was busy, and one figure could vary by half, so **trust no difference of less than that**.

| meters | pages | Vortex | small chunks | compact | plain table |
| --- | --- | --- | --- | --- | --- |
| bytes a row | 1.35 | 1.33 | 1.36 | **1.17** | 5.47 |
| encoding, ns a row (laying out takes 2.7 more) | **0.84** | 10 | 18 | 37 | 87 in all |
| Q5, ns a row | 0.21 | 0.18 | 0.39 | 0.93 | 0.84 |
| stats by tariff; by feeder | 0.88; 1.2 | 0.89; 1.5 | 2.0; 2.8 | 4.5; 4.9 | |
| count and sum by tariff, from the cells | 0.46 | 0.70 | 1.7 | 4.2 | 3.4 |
| the same from stored sums; the top 100 | 0.02; 0.02 | 0.02; 0.02 | 0.03; 0.03 | 0.07; 0.06 | |
| count and sum by minute | 0.56 | 0.86 | 1.7 | 5.0 | |
| one meter: opening the segment and reading its run, µs | **2.4** | 129 | 574 | 236 | 3,900 in all |
| finding that meter among all ids, with no index, µs | 78 | 106 | 234 | 1,100 | |

| web log | pages | Vortex | small chunks | compact | plain table |
| --- | --- | --- | --- | --- | --- |
| bytes a row | 11.4 | 11.4 | 11.3 | **8.4** | 12.9 |
| encoding, ns a row (making the codes takes 40 more) | **9.4** | 127 | 205 | 331 | 380 in all |
| count by status, ns a row | 2.2 | 2.3 | 3.2 | 4.3 | |
| count and sum by service; by service and status | 1.5; 1.8 | 1.4; 2.0 | 4.5; 4.7 | 10; 12 | 1.5 |
| mean latency by endpoint | 1.7 | 1.8 | 4.5 | 9.4 | |

| | pages | Vortex |
| --- | --- | --- |
| the trial's release build from cold | 28 CPU-seconds | 24 CPU-minutes |
| crates that Tallyfold does not have already | 3 | 103 |
| the trial's binary, stripped | 0.7 MB | 50 MB |
| needs, besides Rust and C | nothing | libclang and C++, for `custom-labels` under `vortex-io` |
| checksums | each page | none; its writer has a TODO for one |
| instructions chosen at run time | not for packing or unpacking | the same, since those are the same kernels; yes for filters, gathers and bitmaps |

`fastlanes` leaves its packing to the compiler, which gives SSE2 on x86-64 and NEON on ARM, so either binary runs on any server. Its `runtime` feature covers only the transposition of bits.
Our side built for `x86-64-v3` encoded a fifth faster and summed cells in 0.39 ns instead of 0.55; its other scans were within the noise. Nothing was run on ARM.

## Why pages

1. **The gain is in the layout, and Vortex does not supply that.** Given the plain table it takes four times the bytes, and 3.4 ns for a sum. Finding series, tiles, stored sums and grouping are ours to write either way.
   What Vortex would replace is the 100 lines below them.
2. **It has no checksums**, and a damaged disk must never change an answer. We would have to add them around its chunks, which are a megabyte before compression. Smaller chunks double or treble the time of a scan.
3. **Encoding costs twelve times as much**, since it samples codings for each chunk. On three replicas and with up to three writes of each row, that is 90 ns a reading of the 1,000 that saving may take, and 1.1 µs for a row of the web log.
4. **A look at one meter opens every segment.** Over 840 hourly segments, 129 µs each is 108 ms, where we want 30 in all. Keeping the files open would lessen that, at a cost in memory that grows with history; we did not measure it.
5. It would add a hundred crates and a C++ toolchain to the build.

## What we give up

- Outside readers, and somebody else's tests of the decoders.
- Codings that are ready made: ALP for doubles, FSST for text, patches for outliers. Vortex took the plain web log, with its texts, doubles and NULLs, and grouped it as fast as we did from hand-made codes. Our side of the trial knew each column's nature in advance.

For tables with no series Vortex is a close second. If our codings for them ever grow large, or outside readers matter, it is worth another look.

## Wrong guesses, and what else we learned

- We expected Vortex's scans to be clearly slower. With its default chunks they are not, though ours also pay for a CRC.
- **A frame of reference for each series gains nothing here**: with 3% of zeros, nearly every run of 180 has one. It is the width of each series that counts, and sorting by it gave Vortex the same gain.
- A run need not fill a block of 1,024. Once series are sorted by width, blocks may cross them.
- A sum from the cells does not reach 0.3 ns a row. Stored sums do, for about 0.02 B a row by our reckoning.
- **Packing bits is not enough for a web log's size.** `54f7501` keeps such rows in 9.0 B with pco, and pages take 11.4. Pco would also save 14% on meters, at five times the cost of a scan.
- The trial sums latencies as hundredths. That is not the exact sum of the doubles, which a real scan owes and will pay more for.
