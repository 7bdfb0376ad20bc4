# The history's load, and what the steady state spends

**The problem.** At the full scale `corrected` took 14 cores where the mark is 11.3, and loaded its history in 78 s where the mark is 52. Only 21 of 32 cores were busy meanwhile.

## The profile

This is one run of `717e9923` on 32 AMD EPYC cores that ran nothing else, with call stacks sampled 61 times a second. A sample counts for the first row that its stack names.

| | history, core-seconds | warm-up, cores | steady, cores | of those in the kernel |
| --- | --- | --- | --- | --- |
| resolvers | 127 | 2.2 | 1.32 | 0.23 |
| compactions and the scrubber | 96 | 2.6 | 0.61 | 0.11 |
| queries, at workers and gateways | 3 | 8.6 | 2.93 | 0.24 |
| writing and syncing copies | 42 | 0.8 | 0.86 | 0.66 |
| decoding deltas into copies | 378 | 0.5 | 0.74 | 0.08 |
| coding deltas | 75 | 0.3 | 0.35 | 0.04 |
| checking, packing and cutting batches | 156 | 0.3 | 0.30 | 0.01 |
| routing | 53 | 0.3 | 0.16 | 0.02 |
| the key directory | 328 | 0.5 | 0.09 | 0.02 |
| the rest of the ledger | 83 | 0.7 | 0.50 | 0.05 |
| the feed | 13 | 0.3 | 0.30 | 0.01 |
| connections | 96 | 2.9 | 1.59 | 0.52 |
| HTTP and the rest of the intake | 42 | 0.7 | 0.78 | 0.04 |
| other code of the nodes | 83 | 1.7 | 0.94 | 0.24 |
| the runtime, and changing threads | 147 | 3.5 | 2.43 | 1.06 |
| all | 1,722 in 82 s | 25.7 | 13.9 | 3.3 |

Across those rows, the steady state has 1.2 cores in the allocator, 0.7 in futexes and `eventfd`, 0.5 in the frames' coder and 0.3 in page faults.

**The warm-up** is the dashboards' first folds of the history, beside its last compactions. Connections take 1.8 times their usual share.

## The changes

| change | what it took in that profile | measured alone |
| --- | --- | --- |
| A copy that is likely to travel as a delta is [only packed](../crates/ingest/src/intake/delta/mod.rs), and so is each that a replica decodes. From 4,096 rows on, pco and bins were both fitted to each column, four times for a batch and again for its parts. | 247 core-seconds of the history | no |
| A live batch's keys are claimed before it takes a place in the [window](../crates/ingest/src/intake/window/mod.rs). The window took the ledger's rounds for a queue. | the idle third of the machine, probably | A story offers 140 batches of new keys a second over links of 30 ms. Batches were refused, and now the slowest takes 516 ms. |
| The directory's sole keys stay pairs of 16 bytes, and [merge without a branch](../crates/ledger/src/storage/directory/page.rs). | 158 core-seconds, in merges and the buffer | below |
| Owners without details are claimed without an allocation. There were two for each key on each replica. | 23 core-seconds | no |
| A block of up to 4 KiB is [resized](../crates/sandbox/src/allocator.rs) by a new one and a copy. | 0.33 cores, with the larger blocks | Doubling from 32 B took 60 to 95 ns a step, and takes 27 to 35. With cold caches, 1.7 to 1.9 µs and 1.0 to 1.2. Three runs in turn. |
| A poll finds its worker's partitions about five times, and not eighteen. | part of 0.10 cores | no |
| A worker finds the gateways among 600 members once for each layout. | 0.07 cores | no |
| A small part is checked on the thread that received it. | 1,200 changes of thread a second | no |

The test `large_directory` ran with 6 million keys, three times in turn, **in the test profile** on cores free of compilers.

| | to apply a key; with sweeps, µs | a claimed key; a new one, µs | listing the exceptions, ms | making all runs again, s |
| --- | --- | --- | --- | --- |
| before | 0.57 to 0.59; 1.46 to 1.51 | 3.2 to 3.7; 0.70 to 0.77 | 580 to 704 | 3.8 to 4.1 |
| after | 0.43 to 0.49; 1.16 to 1.35 | 3.4 to 3.6; **0.80 to 0.84** | 212 to 245 | 2.2 |

A new key now misses two hash tables, where it missed one.

**What they cost.** A large copy takes more of a replica's log until its flush. One whose table's last copy was a delta, but which travels whole after all, is larger on the wire. So the likely form is taken from the table's last copy, and tables with a text or a boolean among their measures keep the old way, since a delta has those as the copy does. A backlog's claims still wait for its place.

**A wrong guess.** The story of first claims first passed without the change. Its batches were small enough to wait for a beat, and those were [routed ahead](parts-ahead.md) already while the window had room. So `regional`, whose batches are small, gains only once its window is full.

**What failed.** A large dictionary is packed anew whenever a moved meter's district needs another bit, which took 0.11 cores. Giving its fields spare bits [broke every delta](bugs/saving/spare-bits-break-every-delta.md), and was taken out. The only runs of a slice in turn with `717e9923` had that bug, so they show nothing of the other changes.

## What remains, and why

**The history.** By arithmetic about 1,350 core-seconds are left, if the directory's merges take a third of their time. Thirty cores do those in 45 s. It [then took](keys-at-the-full-scale.md#the-last-runs) 60 to 63 s.

**The steady state.** By arithmetic the changes above reach about 0.4 of its 13.9 cores, and the mark needs 2.6. No function of the nodes has over 0.3 cores, and that one codes the values.

| floor of this design, from the table | cores |
| --- | --- |
| work on rows: checking, coding, decoding twice, and resolving and packing three times | 3.5 |
| 3.4 syncs a batch | 0.9 |
| the kernel's part of 18,500 packets a second | 0.5 |
| queries | 2.9 |

The other 6 cores are the fixed costs of messages and wake-ups. Six hundred processes share 32 MiB of cache and each wakes for under a millisecond, so they run cold: resizing a block takes twenty times as long then, by the figures above. Only fewer wake-ups or smaller hot code would change that.

**The bytes.** None of this changes them. These were weighed by arithmetic, and not built.

| option | gain | why not |
| --- | --- | --- |
| A relayed part's third copy and its reply wait for packets that go anyhow, at the replica in the gateway's site. | three packets a part, or 0.9% | That replica is the one that is queried, so each refresh would wait for some syncs. |
| The same only where nobody queries it | 0.6% | The third copy would be up to 0.8 s late. |
| Only its reply waits. | 0.3% | Both other replicas would have to be quick. |
| A runtime for one thread, where a node has one | about 0.2 cores | Heavy work [steps aside](../crates/host/src/aside.rs) by a call that only the other runtime has. |
