# Joins that leave the large table where it is

**The problem.** Tried as a utility's analyst would, about half of the first questions were refused, and nearly all of those joined readings to customers or prices.
The planner, the cache, rollups, shuffles and streams all know a fragment as one pass over one table, and a join had to keep all of them working.

## The options

| | what it needs | why not, or why |
| --- | --- | --- |
| A hash join on the workers, between the scan and the fold | A fragment over a wider schema, known to the tile fold, rollups, margins, memos and streams | It works on rows, so a join would lose a tile's stored totals. Not built. |
| Always aggregate by the join key, and join at the gateway | Nothing on the workers | 400,000 groups for five segments, at each asking. Reading only the keys of that many meters and customers moves 2.6 MB. |
| **A joined column as a scalar expression** | A lookup function, and a way for workers to get its table | All that works for an expression works for it. It cannot give one row two matches. |

The last is the usual way, and the second is its fallback, since each covers what the other cannot. Duplicates are known before any worker is asked if the join has only keys. With further conditions
they show during the scan, and the query is planned again. A stream cannot start over, so it is preceded by a count.

The fallback and `UNION ALL` need the same thing: states that leave a fragment unfinished, and are merged after the join. A sum of sums of doubles would have been rounded twice.

## The figures

`crates/workload/scripts/joins`: the small scale, with 37.6 million readings and 400,000 customers. Bytes are payload, after the compression of small messages. The machine's load was 60 to 140 on 32 cores, so only ratios of
CPU mean anything. "Again" is the median of seven askings, each after twenty new batches.

| bytes; CPU ms | first | again | again, without the cache |
| --- | --- | --- | --- |
| stats by `tariff` | 1,125; 94 | 24; 7.0 | 191; 104 |
| stats by a customer's segment | 1,709,402; 706 | **23; 9.2** | **188; 157** |
| bills by time of use, with that side already sent | 3,839; 2,086 | 14; 9.9 | 484; 1,883 |
| customers without readings | 2,605,045; 427 | 4,404; 73 | 86; 34 |

The aim was twice the bytes and twice the CPU of the query without a join.

Larger sides, with the default memory, as the median of two askings. Each partition fetches only its own keys, but the gateway reads the whole side once, at about 1 µs of the cluster's CPU a row.
The idle customers have regular ids, which compress to almost nothing, so the second row shows what the workers were sent rather than what reading real customers costs.

| stats by segment: bytes; CPU ms | first | again | again, without the cache | by `tariff`, without the cache |
| --- | --- | --- | --- | --- |
| 10 million meters with 59 million readings: `--nodes 12 --collectors 5000 --meters-each 2000 --history-hours 3 --readings-per-s 1000` | 57,590,353; 18,371 | 78; 9.1 | 556; 4,573 | 369; 1,008 |
| 40 million customers, of which 400,000 have readings: `--idle-customers 39600000` | 1,911,921; 38,046 | 82; 8.9 | 242; 226 | 425; 116 |

With 2.5 million keys in a partition, a scan without the cache takes 4.5 times the CPU of `tariff`. Its lookups probably miss the processor's cache; that was not profiled.

## Wrong guesses

- **That meter ids are dense.** The first index (`56ce064`) was an array for close integers, and a table of encoded rows for all else. The benchmark's ids are sparse, and a third of the time went into comparing bytes.
  Without the cache the join took 2.2 times the CPU of `tariff`. A table of plain integers makes it 1.5.
- **That evaluating a lookup once a series was enough.** A price depends on the meter and on the hour, so as one expression it was worked out for each row: 240 ns. With each argument computed at its own level,
  and the lookup once for each pair of values, a row takes 50 ns.
- **That the gateway's key directory should pick each partition's keys.** It may not exist, and it lags. The worker's own key dictionary is exact for the snapshot that it is asked about. So its keys cross the network twice,
  up and then down with their rows, and a lookup can check that its key was asked for.

## Left as it is

- A side that changes travels whole again, and voids the partials over it. An aggregate of a table that keeps growing is such a side.
- Bytes for a first asking grow with the side, also if the large table's filter leaves few keys.
- The number of an aggregate's groups is a guess, a 64th of its rows. It never refuses a join; the memory budget does.
- A row with several matches sends all of its query's joins to the gateway, and not only that one.
