# Testing the promises

**The problem.** A wrong answer under a fault looks like any other number. And a failure that shows
once in a thousand runs of real processes cannot be studied.

## One history, one checker, two ways to break things

The [clients](../crates/workload/src/faults/clients.rs) and the
[checker](../crates/workload/src/faults/check/mod.rs) know only the public interface. The fault run
gives them real processes and the simulation real nodes in one thread.

A general search for a linearization was not needed. Every answer names its snapshot, and the closing
listing names each batch's, so the cluster hands over the order that such a search would look for. The
checker first holds that listing against what producers were told, and then recomputes every answer in
one pass for each question. Rows are integers in disguise, drawn from the seed: a history holds no
rows, and the recomputation shares nothing with the engine's summaries.

Links are cut by relays that hold bytes back, so nobody needs root. The price is that a relay accepts
a connection even for a dead node, and then closes it.

## Replay

turmoil and madsim were passed over, since disks and messages already go through two small traits.
What stood in the way was tokio: it wakes the watchers of a channel in a random order, and seeding that
takes `--cfg tokio_unstable`. Setting that for the whole workspace would change the real binary, so
only `cargo simulate` has it. Of 30 seeds run twice, all gave the same history to the byte. The few
seeds in `cargo test` run without the flag: their faults are fixed, but not every interleaving.

## Can it fail?

Eleven bugs are planted in a make-believe cluster, and each must break the right promise. Those are
tests. These eight were planted in the real engine, once, by hand:

| planted | seeds that failed |
| --- | --- |
| a gateway answers without asking the ledger for the newest snapshot | 100 of 100 |
| uncommitted copies are collected without a fence | at least 87 of 100 |
| the store does not sync | 31 of 100 |
| a partial answer ignores the session | 16 of 100 |
| the ledger does not sync its log | 15 of 100 |
| a restarted voter takes part at once | 3 of 100 |
| one copy is taken for a quorum | 1 of 100 |
| a replaced replica is released before its successors are whole | **0 of 1,000** |

The last loses data only if the replica that leaves holds the one copy of a batch, and the storms do
not seem to get there. The steward's own tests cover the rule.

The check of the table with retention often could not. It passed over an answer if the fate of any batch was unknown, even of one sent long afterwards,
such as the last. In seeds 0 to 1,599 it looked at 10,477 of 22,825 answers, and in 192 of the 800 seeds with that table at none. Now only a batch sent before the
answer excuses it: 21,667 are checked, at least 7 in each seed, and all are right. A seed in which none can be checked fails.

## Changes of voters

A change of voters is over in half a second, and one storm in ten thousand met it with the right faults. So seeds from 1,000,000 on tell
[another story](../crates/simulation/src/reconfiguration.rs), and the lower ones stay what they were. Three times over, a voter retires, dies or is joined by others; half the replicas
are cut off; and one of the rest is wiped or restored to the first day, while most others on its side lose power. With the joint membership taken out again, 8 of 300 such seeds fail.

Of the first 4,000, two failed, and [both were bugs](bugs-found.md#by-one-seed-in-ten-thousand). After the last fix those two passed, as did seeds 1,004,000 to 1,006,999.
Of the usual story, 10,000 to 13,399 passed while those fixes were being made, and 13,400 to 17,199 after them.

## Figures

Seeds 0 to 9,999 all passed: 857,072 batches and 1,445,714 answers, 6,047 of them partial. That took
12 minutes in 16 threads on a machine so busy that they got about half of 16 cores; a seed takes about
half a second of one. The profile is flat, with a fifth in allocating and copying.

With retention, caches, rounds and shuffles switched on, seeds 40,000 to 49,999 all passed at commit
7d6128b: 868,405 batches and 1,396,940 answers, 7,031 of them partial. After one more change to standing
questions, seeds 50,000 to 51,499 passed at 34f537e.

The fault run on nine processes, release build, on a machine with a load of about four times its 32
cores: 28 faults, 7,888 batches and 9,761 answers, every promise kept. A stall is the longest time in
which no batch was acknowledged, or no query answered.

| fault | failed requests | longest stall |
| --- | --- | --- |
| a worker killed, paused, cut off, wiped, rewound, torn, rotten, replaced or retired | 0 | 0.1 to 0.4 s |
| the leader killed, paused, cut off, muted, wiped or rewound | only at a dead gateway | 0.8 to 1.0 s |
| the leader deafened | 0 | 1.7 s |
| a site killed or cut off | only at a dead gateway | 0.1 to 0.9 s |
| everything killed, and restarted after 3 s | all, meanwhile | 3.8 s |
| overload: 566 requests a second, where 268 are carried | 379 got 429; the largest node took 834 MiB | 2.5 s |

The flood aims at three times what is carried, but keeps no more than 900 requests open, and here
reached 2.1 times. On three nodes it reached 2.9, with the same outcome.

## What these do not show

- In the simulation a pause holds back a node's messages while its timers run on, and the ledger's
  index is a plain file. Only the fault run has real pauses, HTTP, TCP and the real index.
- The fault run has no power loss, full disk or failing sync. Only the simulation has those.
- Tables are not dropped under faults, and batches expire only in the simulation.
- Neither has slow disks. Only [the ledger's own tests](../crates/ledger/tests/cluster/starved.rs) do.
- The fault run's relays live in one process. If that gets no core for seconds, every link is cut, and
  the cluster is blamed for failing with no fault to excuse it.

## Three times the load

The fault run's flood keeps at most 900 requests open, and so reached only 1.5 to 2.9 times what was carried. A flood with no such limit was
run once, by hand, at `5fff571`: three nodes on two cores, half batches and half scans. They carried 181 requests a second, and were offered 542
for 20 s. Of 10,850 requests, 5,523 were served, 5,327 got 429 and none failed otherwise. The largest node peaked at 263 MiB, all had drained
4.4 s after the flood, and the count of rows matched the acknowledgements.

## A run that failed for want of cores

With the seed 1533196617 the fault run failed twice, with 9 and 22 requests refused that should not have been, and none answered wrongly. It ran at the lowest priority beside
600 other nodes, at a load average of 300, and a process that only slept was seen to wake up to 4.2 s late. Nodes used to have sessions of their own, which had hidden
their starter's priority. At the usual priority the same seed kept every promise on the code of a few commits later. The test was not changed.
