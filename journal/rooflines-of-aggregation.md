# How far aggregation is from its marks

*This is about work that was [never released](unreleased-work.md).*

All figures are from six cores of a machine with a load of 100 to 250, whose one last-level cache was shared. Runs of one program differ by a quarter. The new program was an incremental build, and `febcaf38` an ordinary one.

## What was tried

| change | gain |
| --- | --- |
| A range filter stores each value and advances only if it passes, in the place of a bitmap and its positions | 757 samples against 907, and more in `memmove`: nothing certain |
| A histogram takes a slice's runs group by group | in Q5, 216 samples against 446 |
| Histograms sort plain integers; a key is numbered and sorted once for each run of it; spills skip the search for a common step; sorted texts are written from their dictionary | only together, and within the noise: 5 million groups took 2.2 s against 2.1 and 2.9 |
| A distinct count drops repeated codes before it spells texts out | 500,000 URLs: 834 ms against 2,525, in two sittings |
| [64 searches](../crates/query/src/worker/dictionary/search.rs) of the strays step together | by itself, among 120,000: 32, 39 and 49 ns against 94, 210 and 347. The search was 41% of one window. No table here has this gain. |
| jemalloc's `tcache_max` at 1 MiB | Q5 1.45 against 1.57, q10 3.6 s against 4.1, sketches 3.6 against 3.3. Not kept: every thread would hold more memory. |

## Against `febcaf38`

In turn, in ns a row.

| | `febcaf38` | now |
| --- | --- | --- |
| Q5 | 1.61, 1.38, 1.66 | **1.97, 1.52, 1.91** |
| stats | 2.89, 2.63, 3.43 | **3.47, 3.24, 3.43** |
| 50,000 groups of sketches | 275, 640, 269 | 304, 346, 262 |
| distinct values by key | 254, 241, 294 | 213, 223, 254 |

Side by side at one time, Q5 took 1.77 against 2.36, and then 1.79 against 1.84. So it is probably a tenth slower still. The profiles have the same shape. Both read 35 MB, now in 1,155 calls against 988.
One loop of 3% is new, which seems to be the one that works out each series' unit and width. Compare two ordinary builds on an idle machine before looking further.

## The rooflines

`each-meter --size 0.5`, in ns a row.

| | now | mark | what is left |
| --- | --- | --- | --- |
| Q5 | 1.1 | 0.7 | A fifth is copying and checksumming whole columns, of which a fifth of the series is wanted. A loop in C takes 0.26. |
| stats | 2.1 | 1.5 | Counting into histograms takes a quarter, and reading and unpacking 29%. C takes 0.58. |
| time of use | 1.4 | 1.5 | The worst run took 1.6. |
| the bill | 3.9 | 2 | No function has over 6%. Each run looks up a name and a price, and hashes the name. Grouping by meter and naming last is not built. |
| last readings | 1.4 | 0.5 | That is 1 µs a meter, with no function over 5%. Every tile's list of meters is read. |
| peaks | 3.6 | 1 | Each run is unpacked and searched, which is a quarter. Its stored maximum could spare most. |
| quarter hours | 14 | 3 | A group of 45 rows costs 600 ns, as below. |

**Millions of groups** take 2.1 to 3.3 times DuckDB's CPU, against a mark of half. Of 430 ns a group by meter, day and band, folding takes 24%, making runs 13%, merging them 14%, coding for the wire 22%, and decoding and presenting 12%.
DuckDB takes 207 ns, so the mark is 104, and the wire's two ends alone take over 140. They make a group one byte. The mark cannot be met at today's bytes, unless sums are coded without pco and without one state for each group.

**A number and a long text** as the key is the worst of twenty new queries (`h2o --suite logs`), at 8.7 times. Texts are hashed for each run and range (15%), sorted (10%), coded (11%), and searched among the strays (8%).
An export of that table takes 7.1 times, as it codes and compresses its URLs where DuckDB copies pointers. The geometric mean is 2.3.
