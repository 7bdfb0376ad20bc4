# Readings join what was in force

**The problem.** A settlement joins each reading to its contract, its charges and its price, each of which holds for a range of time.
On 7.6 million readings, one overlapping period among four million was a 413. Three charges for each meter moved 5,200,678 bytes, where one moved 1,224.
A join after `lag` moved 15,884,330. The price among 28 months of quarter hours gave no answer in 100 s.
There were three causes: a second match sent the join to the gateway, a range tested every row of its key, and no lookup could follow a window.

## Several matches

| option | |
| --- | --- |
| A lookup of the nth match, and a union over n | Totals and rollups would serve it. But all replicas must number the matches alike, the most matches must be known, and one overlap costs a second scan. Not built. |
| Pairs for every range join | Nearly all have one match, and would lose the totals of tiles. Not built. |
| **[Pairs](many-to-many-joins.md), once a lookup has met a second match** | The sides of the first try stay on the workers. The price is that try's scan, which each refresh repeats. |

Pairs now come before the gateway if the join has a range or a side that is not small. Equal keys with a small side are still aggregated first, which rollups serve.
Unlike the first version, a fragment with pairs is cached as it is written, and takes deltas and subtractions. It gets no rounds, buckets or sliding windows, which rest on single rows.
A side whose share does not fit is now fetched in passes, as a last try. [`attempts.rs`](../crates/query/src/gateway/joins/attempts.rs) has the order.

## Searching ranges

A key with eight rows or more has them sorted by their starts, when a lookup first asks. A binary search finds the last start, and a walk backwards finds the ends.

| option for that walk | |
| --- | --- |
| The greatest end so far | One old period that is still open makes every walk as long as the key. |
| An interval tree from a library | It has no open ends or ties of ours, and would be one tree for each key. |
| **A pointer to the last earlier row that ends later** | It takes 4 of the 24 bytes of a row, and passes an open period in one step. Deeply nested ranges take a step each. |

The whole condition is still tested on what the search finds, so the search may be coarse, and no fragment has changed. Doubles and texts are not searched.
The index counts against the sides' memory only from the next side's arrival.

## ASOF JOIN

| option | |
| --- | --- |
| A lookup of the nearest row | It needs a wire form, a rule for ties, and second versions for the gateway and for `verify`. |
| Respell it as `LATERAL … LIMIT 1` | The syntax tree does not say whose column a bare name is. |
| **Mark a `LEFT JOIN`, and rewrite the typed plan as a [first match](first-matches-and-recursion.md)** | `lag` gives each row of the side its end, and the rest is a range join. It works under version 11 too. |

That window kept a large side from staying on the workers. The workers that store it cannot run it, since a meter's periods may lie in several partitions.
So a worker fetches the plain rows of its keys, and runs the window on its share. That also serves `LATERAL` and a `lead(valid_from)` that a user writes.
Such a share is fetched anew after any change, since a new row changes its neighbour.
If the readings are the right side, as for the last reading before a switch, the small left side is sent to them, and only rows that match travel.

`verify` shares the rewrite, so DuckDB is the judge, in `users/joins-in-force-match-duckdb`.

## Joins after a window

| option | |
| --- | --- |
| Look up before the window, and carry the columns through it | It cannot read the window's results or give several matches, and it fails on rows that a later filter drops. |
| **Join in the node, after the pass's functions** | The windowed rows are sorted once more. The gateway does the same for strays, and fetches their share of a large side. |

A filter on a rank keeps its own plan, in which partitions send only their first rows, and the gateway joins those.
Groups that span the window's partitions are kept in one table. If that does not fit, the join runs again, its pairs are sorted by the groups' keys, and they are grouped range by range.
To send a full table's states early would be cheaper, but replicas must give the same sequence of rows.

A check once had a 413 from such a join with 256 MiB and 2.3 million periods, and kept no script. With that memory, few groups were answered for 2.3, 3.4 and 4.8 million periods, also after an update, an overlap and new strays. The last size takes passes, and 16 to 76 s on a busy machine.
So that 413 was not found again, but one of many groups was. Three million with 512 MiB were refused, and now take 42 s in the build for tests.
With 256 MiB a million groups that span a window's partitions were still a 413, until [they were grouped by a sort](bugs/promises/many-groups-over-a-window-are-refused.md).

## Measured

These are single runs of a build for tests, on a machine with three times more work than cores, so only the bytes and the ratios mean much. The earlier code was not run beside it.

`tests/promises/benchmarks/settlement.py --hours 4` has 6 million readings of 1.5 million meters, on six nodes with default memory and no caches. The second run finds its shares on the workers.

| readings joined to | first run, s | bytes | second run, s | bytes |
| --- | --- | --- | --- | --- |
| one of three charges | 3.5 | 16,491 | 2.9 | 7,866 |
| all three, 4.5 million rows | 10.9 | 831,380 | 4.1 | 174 |
| the same by equal keys alone | 4.1 | 541,362 | 0.9 | 142 |
| 3 million periods | 6.3 | 1,297,923 | 2.4 | 179 |
| the same by `ASOF JOIN` | 7.4 | 829,225 | 2.7 | 179 |
| the periods, after `lag` | 6.5 | 859 | 6.5 | 859 |
| `ASOF JOIN`, after `lag` | 3.2 | 859 | 2.0 | 859 |
| three charges, after `lag` | 1.8 | 858 | 2.8 | 858 |
| the periods, with one overlap | 1.3 | 368 | 0.6 | 195 |

The last four found their shares at once. A first fetch costs about as much with three matches as with the periods' one. It is 50 times that of one charge, whose side is so regular that it packs to almost nothing.

That ratio is the generator's: its dates follow from the meter's number. With dates that are drawn from ten years, a first fetch meets the mark of three times a plain join's bytes for each match. These are 500,000 meters and 512 MiB.

| dates | one charge, bytes | three charges | for each match |
| --- | --- | --- | --- |
| from the meter's number | 1,691 | 168,475 | 33 times |
| drawn | 452,075 | 1,651,462 | 1.2 times |

So the miss is 0.1 B for each row of the side, where a drawn date has 1.5 B of entropy. No coding was built for it.

The price among 81,700 quarter hours, in three runs each:

| | one reading, s | 960,000 readings, s |
| --- | --- | --- |
| by equality with `time_bucket` | 0.04 to 0.05 | 0.20 to 0.85 |
| by a range | 0.03 to 0.11 | 0.21 to 0.32 |
| by `ASOF JOIN` | 0.40 to 0.59 | 0.21 to 0.33 |
| by `LATERAL … LIMIT 1` | 0.34 to 0.43 | 0.33 to 0.60 |

The last two pay for the window over all prices, however few the readings are, unless the gateway has that side cached.

## A wrong guess

The first tests gave the joins 40 KB for sides, and expected few bytes. The planner rightly took many passes, which fetched 273 to 555 KB for 32,000 readings on every try. Passes cost a fetch each time, since no worker holds two of their shares.
