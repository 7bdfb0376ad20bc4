# Tree against shuffle

A tree merges partials on their way up, and so saves bytes where keys overlap. But its root holds every group. With 40 million meters that is
gigabytes, and the query used to fail. With 50,000 groups on each of 100 workers it fits, but a node near the root takes in 29% of all bytes.

## What happens

Every question first tries the tree. A worker refuses, before sending anything, if its groups outgrow the node's pool or its reply its share of
`gather_bytes`; so does a merger that runs out. The gateway then [shuffles](../crates/query/src/gateway/shuffle/mod.rs):

1. Each partition is folded once into sorted runs on its worker's disk, and tells 64 keys of each run, drawn by weight.
2. Those cut the keys into ranges of about `slice_bytes`.
3. Each range is pulled from every partition, merged, finished and sifted. Ranges go to the client in order, a few ahead of it.

A lost worker's partition is parked again on a replica, under the same versions of the lists of strays; a lost merger's range goes to another.
Nothing else is repeated. What is parked has a lease, and its file has no name, so nothing outlives a hang-up, a dead gateway or a restart.

## Choices

**Ranges, not hashes.** The first sketch spilled into hash buckets. But a bucket's keys lie far apart: by arithmetic, 256 buckets add 8 bits to each
key, where a whole group of ours, key and sum, takes 16. Ranges also give the rows in key order, so a shuffled answer equals an unshuffled one
row for row, and every SQL test can demand that. The price is a sample and a sort.

**A merger only where it shrinks something.** The first range goes to a merger, and shows how much comes out for what goes in. If it is over half,
the gateway merges the ranges itself, since a hop would nearly double the bytes. It then still receives at most twice the answer.

**Refuse and start again, rather than park the first fold.** The usual path then knows nothing of shuffles, and costs not a byte more. A large
question folds up to one pool's worth of groups twice, and replies that were already sent are wasted: at most an eighth of `gather_bytes`.

## Numbers

`tallyfold bench --groups overlap --seed 1`: a distinct count and a median for 50,000 groups that every worker holds, two rows each. Bytes are the kernel's.
The machine was shared and overloaded, so the times are upper bounds.

| workers | way | MB | most into one node | seconds |
| --- | --- | --- | --- | --- |
| 60 | tree, one level | 24.8 | 99.5% | 3.5 |
| 100 | tree, two levels | 81.6 | 29% | 2.7 |
| 100 | shuffle, forced | 48.5 | 1.1% | 2.7 |
| 600 | shuffle | 359 (always states 361, always rows 382) | 0.85% | 14.5 |

`--groups meters`: 40 million meters with three readings each, on 24 nodes with `memory_bytes` of 512 MiB; 8 partitions.

| placement | question | MB | most into one node, MB | seconds | peak MiB on any node so far | a small query's p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| packed | top 100, with the first census of the ids | 22.1 | 19.2 | 24 | 356 | 40 |
| | `HAVING`, 27,070 rows | 1.1 | 0.3 | 9 | 356 | 33 |
| | all 40 million | 70.7 | 69.7 | 15 | 397 | 44 |
| scattered | top 100 | 163 | 23.4 | 12 | 296 | 35 |
| | `HAVING` | 163 | 23.4 | 14 | 315 | **308** |
| | all 40 million | 220 | 56.9 | 14 | 319 | 112 |

The p99 is of 100 to 200 askings, with a load average near 100 on 32 cores. In three runs it passed 250 ms for 2 of 18 questions, each time for another.
One run at `5fff571`, with a load average of 20 to 40, gave 18 to 25 ms for all six, and the same bytes.

## A shuffle that meets a lost worker

[An independent check](checks/independent-check.md#the-seventh-check) forces shuffles with slices of 50 KB, gives them 3 s, and demands that a lost worker fail none. Some took
3 s or more where others took 0.3 to 1. We suspected a slice's patient second try. A log of every slice showed no such try, and reading it beside the code gave two other causes.

**The same silence was waited out again and again.** A slice names its sources and then queues for one of the merger's four turns. With 32 in the queue and a source frozen, each
waited its own 0.36 s: eight rounds, or 2.9 s. A node now remembers a silence with its length, and a slice that would wait no longer than that gives up at once.
We did not build the other option, to have the gateway cancel its slices when a source moves, since each question would still pay once while holding all the turns.

**6,000 groups were cut into 550 slices.** Every run on disk held the same keys, and the samples counted each again. Each slice then read a page from every run.
With one of a site's two mergers gone, a few such questions were more than the other could do. So a worker with four runs or more now merges them into runs that share no key,
and stops as soon as that is seen not to halve them. A merger also has up to four times the turns, where its budget holds that many slices.

Six clusters ran that part of the check at once, beside builds (a load of 170 to 230). Seconds for the question, while the worker is paused or cut off:

| | runs | median | longest | runs that failed |
| --- | --- | --- | --- | --- |
| before (`f98d632`) | 5 | 1.3 to 3.0 | timed out | 5 |
| silences remembered, more turns | 3 | 1.3 to 2.9 | timed out | 3 |
| and runs merged | 4 | 0.3 to 0.7 | 1.6 | none |

So the first cause is real, and has a test that fails without its cure, but on a busy machine the second was the larger.
At a real size, merging runs neither gains nor costs: a sum for a million keys over 80M scattered rows, on nodes of 512 MiB, took 36, 41 and 46 core-seconds before, and 36, 38 and 43 after.

## Wrong turns

- Packed, the top 100 first moved 71 MB. A partition's five million keys did not fit the budget for lexicons, so nothing could be proven private.
  Such a lexicon now keeps fingerprints only.
- A gateway held to 256 MiB reached 769. We blamed DataFusion's spills, and bounded their merge, to no effect. It was the allocator: 149 MiB were in use, and
  the rest lay freed in a hundred arenas. With two arenas the peak is 221 MiB, and the query is no slower.

## Where it still misses

- The switch is made by memory, not by bytes. At 100 workers the shuffle would have saved 41%, since groups this small do not shrink in a tree.
- A run is written at 48 MiB or less, even when the node has room for all the groups. Keys that recur then cost about 450 ns a row, much of it in sorting and spilling them again and again.
- One group cannot be cut. A hot key costs a merger little as long as its states are bounded; if they are exact sets or histograms, only rounds help.
- A top 100 whose keys are everywhere moves all partials once the groups have spilled: the thresholds of the rounds work only in memory.
- Every merger calls every worker. At 600 workers that and the small messages make a row cost 6.0 B, against 4.8 at 100.
- `memory_bytes` is [a sum of budgets](memory.md), not a limit that is enforced. Messages in flight, the ledger's cache and cells copied from a rollup are not counted.
- Sorts and joins over a result run on the threads that also serve sockets.
