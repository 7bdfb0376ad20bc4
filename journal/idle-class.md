# Scans in the idle class

**The problem.** At the full scale, one ad hoc query has 200 workers scan at once, for 20 core-seconds or more. Their threads were nice by 15, and the other threads did get the 15 cores that they needed. Yet the dashboards' median rose from 110 to 510 ms meanwhile. Two seconds of that in each minute fail a p99 by themselves.

Niceness gives a share, and not a quick start. No core was idle, so a thread that woke stayed on its last core, behind whatever ran there. A refresh has dozens of such waits in a row, and ends with the slowest of 200 workers.

## The options

One run of `corrected` asked four such queries a minute, and changed the scans' class every 15 s. These are the worst seconds of each query, in ms. The queries differ in their cost, and another program disturbed the first 35 s, whose queries are left out.

| the scans' threads | Q2: median; p99 | p99 of writes | the query itself |
| --- | --- | --- | --- |
| nice by 15, as before | 232; 601, and 751; 1,228 | 301, and 579 | 1,634, and 4,925 |
| the same with slices of 30 ms, which a shorter slice may cut short | 649; 1,143 | 351 | 2,263 |
| **`SCHED_IDLE`** | 186; 307 | 201 | 3,165 |

The scheduler takes a core with only such threads for a free one.

## Its danger

Beside a busy program a thread of that class gets one part in 340, where a nice one gets one in 30. A step of 10 ms would take seconds, and may hold a lock meanwhile.

| option | |
| --- | --- |
| A second pool of nice threads, once a step has starved | That step stays where it is, and so does its lock. |
| Ask `/proc` how busy the machine is. | It tells of the past, and the benchmark's machine is busy too. |
| Raise a step that is 400 ms old, and keep the next ten seconds' steps out. | It ran at the full scale, where Q2's median was still 390 ms in the query's second. Steps there get a fifteenth to a thirtieth of the time, so sound ones may be as old, and each that is raised starves the rest. That cause is a guess, since the benchmark [held up its own clients](bugs/tests/editor-holds-up-the-other-clients.md) in the same second, and async threads were found to wait for the lock of the nice threads' pool. |
| **Raise a step that has had under one part in 150 of half a second**, and keep the next ten seconds' steps out. | It has not run at the full scale. |

Raising a thread takes the right to become less nice, so a process without that right keeps to nice threads. The unit for systemd grants it.
A slice of 90 nodes on six cores shows no peak at such a query with either rule, so it cannot settle this.

Flushes and compactions stay nice, since nothing may starve them. A thread that a step has started leaves the class before its first job.
