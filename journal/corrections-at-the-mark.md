# Bringing corrections to 1.5 times the plain run

*This is about work that was [never released](unreleased-work.md).*

`bench --variant corrected` moved 621 KB/s on 3.2 cores, where the plain run took 155 and 1.5. On a starved machine it moved up to 1.9 MB/s.
[The last entry](cost-of-corrections.md) did not find out why. The small scale now takes 1.4 times the plain run's bytes and CPU, where the mark is 1.5. **At the full scale, a keyed table did not carry the load.**

## The cause

The bytes were counted by method and by query, and each whole gathering was traced with its reason. There were 4.6 a second, of about 273 KB each: 1.27 MB/s.
A refresh with corrections from two batches failed, and [the gateway dropped its partial](bugs/query/corrections-of-several-batches-void-the-cache.md). The slower the machine, the more refreshes had two.

The wrong guesses were that gateways left their hub, that samples were spent by subtraction, and that each new stray of a district began the partial again. The last was real, but small.

## What was changed

Each gain is read from the counter that the change aims at, from single runs of 30 s on a shared machine.

| change | before | after |
| --- | --- | --- |
| The bug above | 1.27 MB/s of whole gatherings | none for that reason |
| A meter is [handed over](../crates/ingest/src/intake/visitors.rs) after two rounds of its collector, however they are cut in batches. | 20 parts and 8 hand-overs a second | 7 and 3 |
| A district's home sends an abridged sample (`crates/query/src/home_values.rs`), and the key directory bears more strays. | 20.2 KB for a Q5 | 8.6 KB; the plain run has 3.8 |
| A district that reaches a new partition opens its own groups (`crates/query/src/worker/known.rs`). | the whole partial began again | not measured alone |
| A delta has corrections as exceptions (`crates/codec/src/delta/exceptions.rs`) and an [appendix](../crates/codec/src/delta/walk.rs). | 75 KB/s of copies | 68; the plain run has 54 |

Five more went into the last build together with the deltas, and none was measured alone.

- A correction gives its collector [no second home](bugs/ledger/a-correction-gives-a-second-home.md). That may have a share in the copies' gain.
- A block [keeps its ticks](bugs/scan/a-tiny-first-batch-loses-the-ticks.md). A stored row went from 3.10 to 2.13 B, but the second run was also longer.
- A batch's first time is written as a distance (`crates/model/src/batch_zone_map.rs`). The ledger's bytes did not visibly fall: 37.4 KB/s before, and 37.8 on a busier machine after.
- Dashboards of single districts [share one partial](../crates/query/src/gateway/planner/constants.rs) under a key.
- A starved gateway [stays with its hub](../crates/query/src/gateway/cache/shared/subscriber.rs), and keeps a partial that narrower ones rely on.

An abridged sample is a bet. About one query in 50 lost it, and gathered those groups again. None is made with pools, where the ledger does not know a district's home.

## Where it stands

These are single runs of 6be41c68 on an idle machine of 32 cores: 40 s at the small scale, and 60 s after 25 s of warm-up at the full one. No answer was wrong. All but the two with failures kept the limits on latency.

| `--variant` | small, KB/s | cores | full, MB/s | of which the ledger | cores | writes that failed |
| --- | --- | --- | --- | --- | --- | --- |
| none | 142 | 1.24 | 5.64 | 0.18 | 8.65 | none |
| `keyed` | 142 | 1.36 | **9.84** | 4.06 | **19.3** | **12%** |
| `corrected` | 201 | 1.74 | **13.83** | 7.36 | **26.0** | **67%** |

The slice below had promised 1.01 and 1.45 times the plain run's bytes, and it misled. The likely cause is that all homes ask the ledger's leader who owns their meters at once, when their first live batches come.
That is 360 MB for 40 million meters, which is about what the ledger moved, and one node took 3.3 and 4.4 cores. On the slice it was over within the warm-up, and was wrongly put aside as a cost that comes once.
This has not been traced at the full scale, and no run there has been long enough to show a steady state. The history also took 99 and 154 s to load, against 34.

## On a busy machine

The machine had a load of 100 to 330 on 32 cores. Only the first row kept the limits on latency. The rows from the third on had their variants side by side on the same cores, which disturbs the plain run and so flatters the ratio. No answer was wrong.

| | plain, KB/s | `corrected` | ratio | plain, cores | `corrected` | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| small, the first four changes | 156 | 234 | 1.50 | 1.40 | 2.19 | **1.56** |
| small, 120 s, against that plain run | | 222 | 1.42 | | 2.37 | **1.69** |
| small, starved: up to 38% of the dashboards failed | 204 | 304 | 1.50 | 1.62 | 2.14 | |
| small, both on three cores: nearly all failed | 271 | 341 | 1.26 | 1.12 | 1.88 | |
| a slice of full | 270 | 391 | 1.45 | 0.78 | 1.45 | **1.86** |
| a slice of regional, starved | 193 | 311 | **1.61** | 1.68 | 1.95 | 1.16 |

One more small run took 243 KB/s, 1.55 times the first plain run. `keyed` beside it took 180. Another took 230, beside a plain run of 204. On the slice of full, `keyed` took 271 KB/s and 0.80 cores.

- The slice of full is `--scale full --nodes 24 --collectors 800 --warm-up-seconds 45`. After 5 s of warm-up an earlier build took 717 KB/s, since gateways were still learning who owns each meter, at about 9 B a meter.
- The slice of regional is `--scale regional --nodes 18 --collectors 12000 --history-hours 3 --lookups-per-s 0`. Queries take 107 KB/s there against 29: Q5 sends whole samples, and each stray id takes 5 B.

## `kafka`

It took 2.08 MB/s in a short run, with 203 KB for each Q5. Its four producers are cut in lanes over eight partitions, so every meter strays.
With `--nodes 12` each producer has one partition, and the same load takes 308 KB/s: 37 KB for a Q5, and 129 KB/s of copies where the floor is 121.
So at least three quarters could be avoided by keeping a meter on one partition. Nothing was changed for it.

## Not built

- A home that learns its own meters without asking the leader for each.
- On the slice of full, finding the superseded rows took 18% of the CPU and claims 13%. Keeping the opened tiles between refreshes should save most of the first.
- Abridged samples with pools.
