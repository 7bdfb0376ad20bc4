# Instants and wall-clock times

**The problem.** There was one kind of timestamp, so `AT TIME ZONE` could convert only one way, and a filter between local midnights summed the wrong hours.
The "Differences from PostgreSQL" listed more values that were silently different. To find the rest, some 240 written expressions and 12,800 random constants and zones
were put to PostgreSQL 15 and to a cluster. Of the written ones, 95 gave another value at 54f7501. [bugs-found.md](bugs-found.md#time) tells them.

## Where the difference lives

Every session is in UTC, so the two kinds have the same microseconds. They differ only in `AT TIME ZONE` and in their text.

1. **Arrow's convention:** an instant has a zone in its type, and a wall-clock time has none. The stored type of every time column would change, and the formats with it. Not built.
2. **A second type that reaches the workers.** Pruning, rollups and caches would each have to see through the cast. Worse, DataFusion's constants compare equal whatever their zone,
   so `day::timestamp` and `day::timestamptz` would have been taken for one key. Not built.
3. **A second type that only typing knows.** Chosen. Typing picks another function wherever the kinds differ, and then [erases](../crates/sql/src/typing/time.rs) the type.
   Nothing below the planner changed, and a plan without a wall-clock time skips the pass.

A column cast to text now ends in `+00`. The other choice was a third kind, an instant that prints as a `TIMESTAMP`. With two, one sentence says what a column does,
and the tests against PostgreSQL need no exception: it is a `TIMESTAMPTZ` in UTC. Answers still call it `TIMESTAMP`, which the interface lays down.

## Zones

Arrow's zones come from chrono-tz, whose tables end in 2099. jiff follows each zone's last rule for ever, tells a skipped time from a repeated one, and finds a name in any case.
Its database is compiled in, so that all nodes of one release agree. A zone whose entry changed lately may differ from an older PostgreSQL's: between the releases 2025b and 2026f, some in Canada and Morocco did in future years, and Tijuana did in 1975.

## Extract

`extract` gave a double, which the cache trusted more than it deserved. There were three ways out.

1. Keep the double, and no longer take `floor(extract(epoch FROM ts) / n)` for a bucket. Every Grafana panel would scan.
2. Keep the double, and take it for a bucket only if the table has no time beyond the year 2242. A late batch could then invalidate a kept answer, and `round(extract(second …))` would still differ from PostgreSQL.
3. Give a decimal, as PostgreSQL does since version 14. Chosen. The bucket is then exact for every time.

The price is that JSON clients get a string, and that a scan divides decimals. A cached query does not, since it is kept by `date_bin`, and a rollup divides once for each cell.
These are the nodes' CPU nanoseconds for each row of `SELECT key, sum(n) FROM t GROUP BY 1` with `"cache": false`, over 4,000,000 rows a second apart, on a busy machine:

| key | 54f7501 | now |
| --- | --- | --- |
| `date_trunc('hour', ts)` | 35 | 38 |
| `extract(hour FROM ts)` | 14 | 14 |
| `floor(extract(epoch FROM ts) / 3600) * 3600` | 29 | 89 |
| `date_trunc('day', ts AT TIME ZONE 'Europe/Zurich')` | 65 | 38 |

## Intervals as keys

Turning each key into one standard form would have shown `1 mon` as `30 days`. A group is keyed by the length instead, and shows the least text among its intervals, so that the answer does not depend on the order of merging.

## What went wrong

A series whose step is `1 mon -29 days` may never end, and PostgreSQL filled a disk with it during the comparison. Such a step is refused here.
The first cast between the two kinds assumed microseconds, and panicked on an array of a date and a timestamp, which DataFusion makes of nanoseconds. The comparison found it.
