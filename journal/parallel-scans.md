# One scan on many cores

**The problem.** A worker scanned its partition on one core. Over 125M rows Q5 took more than a second, and a restarted node nine for its rollup, however many cores stood idle.
[On paper](past-runs.md#on-paper-35-days-and-10000-nodes), Q5 would miss its limit once six hours had gathered.

## Options

| | |
| --- | --- |
| Cut the span of snapshots into equal parts, and scan each as before. | The rows of a window lie in few of those parts, and a share cannot shrink when another scan comes. Not built. |
| Take each step on all cores, and wait for all. | These threads have a low priority, so each step would wait for the one that had lost its core. Not built. |
| Deal the rows to cores by the hash of their keys. | It would help with any number of groups, but copies every row, and few groups are the usual case. Not built. |
| **One queue of segments, and a fold for each core.** | Chosen: [`morsels.rs`](../crates/store/src/morsels.rs), [`forks.rs`](../crates/query/src/worker/scan/forks.rs). |

A step takes whichever segment is next, and puts back what it leaves. So a *fork* of the fold can start or stop at any step, and that one means serves for fairness, for memory and for the end of the scan.

- **Cores.** Only a scan from a shard's beginning forks, once for each 500,000 rows that it has read. The long scans of a node share the background's cores equally: half of `cores`.
  A worker among 600 on one machine has one such core, and never forks.
- **Memory.** Forks have a sixteenth of `memory_bytes` to themselves, at most 16 MiB each. A full one is absorbed. Were they to draw on the pool, they could send this question or another to a shuffle. A fold that spills does not fork.
- **Bytes.** A plain merge forgets the rows of small groups, which may be [cheaper to send](adaptive-folding.md) than their states. So a fork's are absorbed too.

The rules for when to fork, and for how large a fork may be, [have since changed](many-groups.md#cores).

## What it gave

One node with 32 cores, of which scans get 16, and 125M rows of a million meters in 72 segments. Two runs of each build, in turn. The machine was busy with compilers, at a load of 60 to 110, and the nodes had the
lowest priority. The exact columns of all answers were the same.

| | s, before | after | CPU s, before | after | peak MiB, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| Q5, 92 groups | 1.55, 1.27 | **0.13, 0.14** | 1.3, 1.2 | 1.4, 1.5 | 220, 206 | 335, 340 |
| variance by tariff | 9.5, 9.8 | 0.82, 0.91 | 9.1, 9.6 | 9.9, 10.3 | 217, 202 | 313, 319 |
| a sum by feeder, 1,250 groups | 2.7, 2.8 | 0.29, 0.32 | 2.4, 2.8 | 3.5, 3.7 | 206, 195 | 286, 285 |
| a sum by meter, a million groups | 6.0, 5.3 | 1.8, 1.8 | 5.5, 5.3 | 7.0, 7.1 | 404, 384 | 587, 597 |
| three million groups of one row | 7.0, 8.2 | 9.4, 9.1 | 6.7, 8.2 | 10.2, 9.8 | 779, 789 | 834, 861 |
| the ten largest readings | 1.5, 1.9 | 0.20, 0.23 | 1.5, 1.9 | 2.5, 2.7 | 219, 235 | 315, 309 |
| a restart, until the lexicon and the rollup are back | 11.8, 8.8 | 2.2, 2.8 | 10.1, 8.2 | 12.5, 12.8 | 176, 175 | 293, 311 |

On three nodes Q5 went from 1.57 and 1.45 s to 0.14 and 0.34, and a restart of all from 19 and 17 s to 2.6 and 4.2.

**With no cores to spare.** Held to two cores but set up for 32, the node took 1.11 and 1.35 CPU seconds for Q5, against 1.08 and 1.02; and 2.3 and 2.4 for the feeders, against 2.1 and 2.7. So most of the further CPU above
is presumably that of cores which share their hardware. The million groups took 6.2 and 6.5 against 4.3 and 5.4: that is the absorbing. While others took those two cores as well, one Q5 lasted 15 s, and one question of the old build 18.

**The small scale.** Three pairs of runs, each side by side, since in turn the machine's own stalls had fallen on one build.

| | before | after |
| --- | --- | --- |
| MB/s | 0.223, 0.223, 0.231 | 0.224, 0.223, 0.231 |
| cores | 2.40, 2.32, 2.16 | 2.43, 2.33, 2.21 |
| a node's memory, MB | 114, 115, 115 | 119, 121, 119 |
| p99 of Q1, ms | 90, 52, 277 | 83, 52, 258 |

**Dashboards beside a scan.** On the one node, beside Q5s asked back to back, a question that the rollup serves took 7 and 8 ms at the median where it had taken 3.6, and 28 and 34 at p99 against 16 and 5.
That is what eight clients' scans did to it before, and do now.

## A wrong guess

That a scan should go on alone once its first fold is large: over 16 MiB, and over 4 bytes for each row read (`79967c1`). The million groups then took 4.6 s, against 5.6 on one core. But a segment has few of the meters, and
several rows of each, so a fork pays well however large the whole has grown. Now only a full fork is judged, by the rows that it has read itself and at 16 bytes for each. In the same sitting that took 2.3 s.

## What is left

- Groups of one row gain nothing. Behind a narrow filter their forks still seem to pay, so they are folded twice: in a profile of the three million, the scan took 3.6 CPU seconds for 2.9. Two thirds of that question
  came after the scan, on one core.
- A node knows its own scans, and not what else keeps the machine busy. There the low priority must do, or a lower `cores`.
- A wave or a rollup that catches up, and a `LIMIT` with no order, still use one core.
