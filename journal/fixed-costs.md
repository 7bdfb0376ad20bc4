# What a request, a tick and a wake-up cost

*This is about work that was [never released](unreleased-work.md). [Most of it came back](fewer-wake-ups.md) under version 12.*

**The problem.** The small scale took 155 KB/s and 1.47 cores, against marks of 140 and 1.2. The full scale took 11.6 cores, against 7. Little of that is work on readings.

These are profiles of all nodes. The slice is `bench --scale full --collectors 1000 --queries-per-s 30 --ad-hoc-per-minute 0` on 30 nodes, a twentieth of the full scale.

| share of CPU | small, 1.2 cores | the slice, 0.6 cores |
| --- | --- | --- |
| scans, folds and their encoding; at the small scale mostly Q5 | 25% | 7% |
| checking, coding and decoding batches | 6% | 11% |
| threads falling asleep and waking | 20% | 28% |
| connections between nodes | 8% | 11% |
| HTTP | 12% | 7% |
| statements and their cached partials | 8% | 4% |
| Raft, and applying its entries | 3% | 5% |

So an HTTP request takes 0.35 ms, and a dashboard's statement 0.3 ms more. An idle node of a cluster of nine gateways takes 6 to 9 ms a second.

A trace of one worker of the slice, which gets five copies a second, had about 280 system calls a second: 80 `futex`, 69 `epoll_wait`, 22 writes that wake the socket's thread, 22 reads of files, 18 `madvise`, and 31 that send or receive.

**The floor.** If only the first two rows were paid, the full scale would take about 2 cores. The rest is the price of 600 processes that each wake for a few hundred microseconds.
Even with no cost for waking it would take over 8, so **the mark of 7 needs fewer messages and jobs**, and not only cheaper ones.

## What was tried

The machine had a load of 65 to 320 on 32 cores, so a difference of under a tenth says nothing.

| attempt | cores before; after | verdict |
| --- | --- | --- |
| One router in place of two | 1.4% of the profile | Kept. |
| The program's text in huge pages, by `MADV_COLLAPSE` | small: 1.26, 1.17; 1.21 | Left. Each node also counts 120 MB more as resident. |
| That, and the heap in huge pages | the same; 1.13 | Left, for the same reason. |
| A pool that gives each job to the thread that fell idle last (`be37cbb4`) | the slice, side by side: 0.63, 0.64, 0.65; 0.73, 0.61, 0.67 | Taken out. |

The pool was a wrong guess, as far as these runs can tell. tokio hands a worker's jobs round eight threads, and the trace showed them contending for its lock. But tracing itself makes such contention, and the context switches stay.
It deserves one more trial on an idle machine.

With six hours of history the small scale took 1.17 to 1.26 cores before any change. With three hours, 27 nodes, that pool and cheaper frames it took 1.18 and 1.19, and 145 KB/s.
Neither is the scored load, and no gain in CPU is shown.
