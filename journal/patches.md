# A correction is paid for once, by scans and by dashboards

**The problem.** The same readings took 2.1 times the better peer's CPU with a key and 2% corrections, 4.8 times through `load` and 6.0 times from a topic, where a table without a key took 0.95.
The dashboards of `bench --variant corrected` moved 4.65 MB/s at the full scale, against 0.05 in the plain run.

All figures are single runs on six cores of a machine whose load was 50 to 130. Bytes can be trusted, and CPU to about a third. Every answer was right.

## The roofline

A scan of totals needs nothing of a loser, once the true totals are known. A scan of rows must skip it, which is about 10 ns. It took 600 ns, since each scan looked each loser up by its key.
The winner is a row like any other, but it lies alone in its tick, so no stored total covers it. That is at least 10 ns too, or 6 ms for the 574,000 corrections of `scripts/analysts`, whose cheapest query takes 16 ms without them.

A refresh needs a correction's group and its two values, about 4 B, and a share of the reply and of the hub's patches.

## Scans

| change | what it does |
| --- | --- |
| [The layout follows the key](../crates/codec/src/block/layout.rs) | Series and time are declared. A column joins the series if it changes in at most one of eight, judged by all the rows of a few keys. A key that does not repeat in a block leaves the guess as it was. |
| [Losers are cached](../crates/store/src/masks/losers.rs) | A tile's losers are a bitmap. A later scan reads the marks only of batches that have a newer one. |
| [Patches](../crates/codec/src/scan/patch.rs) | A tile's true counts, sums and extremes along both axes are cached under the hash of its mask, so they cannot be stale. They serve deletions too, and replace the subtraction in each scan. |

These are ms of CPU, with the first asking left out. The last column had the same code as the one before, and enough memory that the caches held.

| query (`collector`) | table | before | caches missing | caches holding |
| --- | --- | ---: | ---: | ---: |
| system peaks (17) | `keyed` | 496 | 357 | 68 |
| | `loaded` | 2,805 | 156 | 32 |
| | `topic` | 979 | 757 | 69 |
| top 100 (41) | `keyed` | 535 | 400 | 76 |
| | `loaded` | 2,366 | 375 | 109 |
| | `topic` | 1,916 | 1,323 | 494 |
| settlement (273) | `keyed` | 958 | 668 | 471 |
| | `loaded` | 3,681 | 660 | 500 |
| | `topic` | 2,442 | 1,535 | 1,301 |
| bills (1,250) | `keyed` | 1,986 | 1,362 | 1,579 |
| | `loaded` | 6,635 | 1,112 | 1,375 |
| | `topic` | 9,079 | 2,263 | 3,132 |
| one meter's rows (12) | `keyed` | 18 | 21 | 17 |
| | `loaded` | 17 | 10 | 13 |
| | `topic` | 110 | 224 | 195 |
| 14 queries of four tables, as a multiple of the better peer | | 2.14 | 1.46 | 0.96 |

The layout by itself is what `loaded` gains in the middle column, since the caches missed there. A topic's shard takes about 6 B a row, which is 1.5 times that of `keyed`. It was twice.
One meter's rows of a topic got slower, probably since a narrow read looked up the losers of every block each time. Such reads now fill the cache too.

**What failed.**

- **The caches did not hit at first.** They shared 12 MB with the pages of marks, which take 48 B a loser where the bitmap takes 2. Worse, the full cache kept its first entries for ever: it admits a key that comes back only while it remembers it, and it remembered 512. The tests had passed, since their marks were few. Losers and patches now have caches of their own, which double the memory for masks.
- The [earlier cache of losers](unreleased-work.md) found its changed batches among the last 16,384 changes, which are 80 s at the full scale. It was not taken back so, since ad hoc queries are rarer than that.

**The marks are missed.** `keyed` was to be within 1.2 times `collector` on each query, and `topic` within 1.2 times `keyed`.

- Winners remain. Each has a tick of its own, for which an expression of time is evaluated two or three times, and its tile is taken row by row. That is 50 of the 68 ms of "system peaks". Folding winners into the patch would end it, but a patch would then depend on other blocks.
- "Share of estimates" is no cost of masks, by its profile: it decodes the flag of each row. Probably the guess takes that flag for a label of `collector`, where it is five times rarer.
- A topic's block has 50,000 series of about five rows in each tile. They have no totals, and one meter is in every block of its producer. Only sorting a topic's rows across blocks would mend that.
- Patches are only in memory. The first scan after a start, a merge or an erasure pays for every loser, and so does each scan of a history whose losers outgrow 1/256 of the node's memory, about 400 million rows at 2% and 4 GiB.

## Dashboards

| option | verdict |
| --- | --- |
| Finish no group of `cluster_by` after a table's first hand-over. | Not built. It needs no new version, but one moved meter would cost every first asking its shortcut, and groups by feeder or meter would still begin again. |
| [Open just the group](../crates/query/src/worker/known.rs) whose key has become a stray. | Chosen. |

This is a twentieth of the full scale at its true density, with 2,000 corrections a second: `--scale full --nodes 30 --collectors 1000`. Other work on claims and homes lies between the last two rows, and has a share in the gain.

| run | queries, KB/s | everything, KB/s | cores | Q1's p99, ms |
| --- | ---: | ---: | ---: | ---: |
| plain | 3.3 | 275 | 0.84 | 129 |
| `corrected`, before | 51.5 | 817 | 2.31 | 190 |
| `corrected`, with opened groups and cached losers | 13.6 | 360 | 1.32 | 176 |

So a correction costs the dashboards about 5 B.

What remains is spread thin, and is mostly the price of cold code: each worker runs it a few times a second. Smaller changes followed, each aimed at one line of that profile, where all queries' work on workers was about 230 millicores.

| change | its line before, millicores |
| --- | --- |
| A busy shard's rollups take in eight seconds at once, each shard at a moment of its own. | 34 for the steps' fixed costs |
| Only a batch's corrections are sorted by group, when meters are added to sets. | 11 |
| A loser's marks are read by its key, and kept rows are gathered with each batch listed once. | 6 |
| A shard counts its batches by those that do not count. | 3 |
| Slow refreshes are not taken for rare ones, so gateways under load still share them. | not measured |

At the full scale, on a machine that builds overloaded, the queries then moved 538 KB/s.
In its warm-up workers spent 37 core-seconds on finding the numbers of strays, since each first asking began afresh, and so did each task that named an earlier version of the list. Now [all versions share them](../crates/query/src/worker/strays.rs). That gain was not measured.

**Not built.**

- Under a key, any batch may supersede a district's rows, so a dashboard of one district asks every partition. It is cheap only while a wider partial serves it. Sharing one partial among such dashboards would first count the districts by a scan, at the worst moment.
- The hub works out a sample less its removed rows once for each quantile, about 37 µs for each changed group. By arithmetic that is 11 ms of a refresh at the full scale, and 26 after the editor's batch.
- Abridged samples for Q5. At one a minute, by arithmetic, they would save about 20 KB/s.
- Applying a small delta on the async thread. It saves a thread's waking, but an exact histogram of the memo may have to be sorted, however small the delta is.

## Tests

The store's model of keyed shards compares every scan's totals, stored or patched, with its own. It caught three planted errors: a patch used under another mask, marks in pages taken for unchanged, and revived rows left masked.
