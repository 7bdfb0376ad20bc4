# All cases, and the main job, after the first fixes since f9352a16

These ran on a release build of `4703c09e`, on one machine of 32 cores.

## The cases

`.ci/run` passed, with 640 cases. The 487 cases that are left to `.ci/nightly`, and are no open bugs, all held too.
Too many of them ran at once for four minutes, in which the load reached 210. None broke then. `overload/waiting-deletions-bar-a-start` was cut off twice by a limit of 400 s, where the nightly one is 900. It held in 438 s when it ran again, and release 0.6 kept the same pace beside it for as long as that ran.

These did not run: the open bugs that are marked `Nightly`, the histories, the upgrade cases as a whole, and those that start from release 0.4 or earlier. The rolling upgrade from f9352a16 held on an earlier commit, `d2be5a30`.

## What the fixes cost

`tallyfold bench --scale small --variant corrected --phases everything --warm-up-seconds 15 --seconds 30`, in turn with release 0.6, at a load under 10. Each pair shares a seed, and all six runs count.

| pair | KB/s: now; 0.6 | cores | p99 of writes, ms | p99 of the worst dashboard, ms |
| --- | --- | --- | --- | --- |
| 1 | 193.1; 192.7 | 1.39; 1.49 | 135; 133 | 121; 121 |
| 2 | 195.7; 189.9 | 1.57; 1.61 | 137; 135 | 122; 123 |
| 3 | 192.0; 192.1 | 1.86; 2.20 | 149; 148 | 144; 144 |

All fixes together add 1.1% to the bytes on average, which is within the spread of these runs. The [audits](../audits.md) and the log's stamps were not measured apart, and nothing ran at the full scale.
A node that takes keyed batches now asks for the voters' time once a minute, and one batch waits for that. At the full scale that is one batch in a hundred, so it may show in the p99 of writes between sites.

## Every disk is replaced

A seventh run shared the machine's disk with two heavy cases, and did not count: writes had a p99 of 420 ms. No answer was wrong.
Each of its 24 nodes then got an empty disk in turn, as soon as the cluster was `healthy`, which took 38 s in all. The count, sums and distinct meters of its 38.7 million rows were the same afterwards, and no audit found a skipped batch.
