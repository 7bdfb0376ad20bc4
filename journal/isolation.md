# Where greedy statements run

**The problem.** [The room](memory.md) and a dozen limits on a statement's shape each stopped the statements that we had thought of. An independent check thought of five more.
We sent twelve of each at once, with a timeout of 1 s, to three nodes with `memory_bytes` of 512 MiB, while batches were saved at every gateway (`tallyfold bench --greedy 0`).

| | `54f7501`: ended after, peak, slowest acknowledgement | now |
| --- | --- | --- |
| nested scalar subqueries | over 10 s, 88 MiB, over 10 s | 1.0 s, 156 MiB, 79 ms |
| a running median | over 10 s, 119 MiB, 8.7 s | 1.0 s, 160 MiB, 87 ms |
| a rank by wide keys | one alone: 13.5 s, 4,080 MiB | 0.6 s, 441 MiB, 81 ms |
| nested cubes | 1.0 s but went on, 808 MiB, 74 ms | 1.0 s, 135 MiB, 82 ms |
| a union of series | 1.1 s, 2,391 MiB, 117 ms | 1.0 s, 529 MiB, 87 ms |
| the worst of 56 known statements and 60 drawn ones | | 1.5 s, 537 MiB, 128 ms |

Both columns are from a machine that was several times overbooked. Two causes lay behind all of it. What follows the aggregate ran on the threads for sockets. And DataFusion has loops,
in planning too, that neither pause nor tell anyone what they allocate.

## Options

The trial of the first four is `crates/sandbox/trial.rs` in a1a833d.

1. **Unwind from the allocator.** Rust forbids it, and the compiler relies on that: in an optimized build the `catch_unwind` around the allocation was gone, and the process ended.
   The hook that may unwind is unstable. Neither would stop a search that allocates nothing, and `regexp_count` can do that for hours.
2. **Park the thread in the allocator.** It keeps its memory, its stack and its locks for ever. In the trial, a lock that it shared was never released.
3. **Fork for each risky step.** No plan need be serialized, but a fork with a heap of 1 GiB took 138 ms, during which the node's page faults wait.
4. **A pool of child processes.** A message there and back took 7 µs, against 11 µs to another thread, which planning already paid. Chosen.
5. **One child with many threads.** To kill it would end innocent queries, and under a steady attack they would never finish. Not built.

## What follows from processes

**A query must not hold a process while it waits.** Hundreds wait for workers at once. So planning and finishing are two leases. The plan stays in the sandbox that made it, and any other can make it again from its text.

**A scan cannot send every batch away.** A regular expression over a million rows took 37 ms of CPU through a sandbox, and 22 without. So expressions whose work is evidently linear stay on the scan's thread.
This is a list again, but of what is known to be safe: a function that nobody has thought about is slower, and no danger.

**The allocator asks, and the node never says no.** It kills the largest instead, so no library sees an allocation fail, and a terabyte is refused before a page is touched. The node also reads each
busy child's size from the kernel every 20 ms, for stacks and fragmentation. Its own size comes from the kernel too, which costs its allocations nothing.

**Small and quick sandboxes are spared.** Otherwise enough greedy queries, each a little smaller than a dashboard's process, would have the dashboard killed.

## What it costs

CPU of the whole cluster for one query, three nodes, a million rows (`crates/sandbox/trial.py` in a1a833d):

| | `54f7501` | now |
| --- | --- | --- |
| a dashboard of 24 rows, repeated | 2.61 ms | 2.71 ms |
| `count(*)`, repeated | 1.72 ms | 1.76 ms |
| 240 rows, repeated | 3.00 ms | 3.13 ms |
| a first asking with 5 groups; with 20,000 | 59.5 ms; 34.1 ms | 60.6 ms; 33.5 ms |

An idle worker has no sandbox, and the same 25 MiB. A gateway's idle sandbox takes 5.5 MiB, besides 44 MiB of the program's pages, which all share.

**A wrong guess.** From the 7 µs we expected no difference. A repeated query cost 22 to 40% more, spread over two more switches of process, cold caches, and encoding its fragments and rows. Parsing and resolving names
was 24% of it, and does not depend on the time of asking, so a sandbox now keeps that half of the plan for its last 256 texts.

**Two more.** At first a call left its slot after 40 ms on the clock. On an overloaded machine that is every call, and each would start another process, so it now counts time on a core.
And a sandbox gathered 128 KiB of rows before it replied, so a query whose end was slow withheld its beginning.

## What was deleted, and what is left

Gone are the room, with the code that weighed each call and guessed at each step, and the limits on words, `SELECT`s, nested calls, `CASE`s and records, copies of an expression, its nodes, `repeat`, `generate_series`,
separators, constants in `VALUES`, a row of an answer, and the catalog's functions. One new limit covers what leaves a sandbox: the weight of a query's fragments.

- Groups are still folded and merged in the node, under estimates of their size. The fuzzer holds those to the same 1.25.
- Every node plans a view outside a sandbox. A view is therefore refused if planning it in one was costly.
- Long queries share the idle cores equally, and nothing limits how many one client sends.
- The PostgreSQL port cuts a message into statements in the node, two long ones at a time, before their timeout begins. Twelve of a million tokens each, with a timeout of 1 s, ended after 3 s.
- A sort may spill 100 GB before its timeout.
