# A thousand processes on one machine, and none left behind

**The problem.** `cluster up` starts processes that outlive it, and `down`, `start` and `status` must
later know which are alive. Tests kill nodes, wipe their folders and start them again at once. The
demo must take its nodes with it, even if it is killed.

## Is this node running?

| option | why not |
| --- | --- |
| signal 0 to a recorded pid | true of a zombie, and of a stranger that has been given the pid |
| compare `/proc/PID/cmdline` | Linux only |
| the lock on the data folder | wiping or swapping that folder is something we must survive |
| ask `/healthz` | a paused node looks dead, and would be started twice |
| **a locked file that the node inherits as its standard input** | chosen |

The kernel releases the lock when the process dies, however it dies, and the node needs no code for
it. The demo's `tether` is the same idea turned round: the demo holds a lock, and each node stops when
it can take it. Unlike a parent-death signal, that also covers a node restarted from another terminal.

## What a node costs

A release build on a busy machine of 32 cores, one run: `cluster up --nodes 1000` returned in 3.5 s.
Idle and with no tables, the cluster took 0.39 of a core and 3,190 threads. The median node had 3
threads and 23 MiB resident, of which 5.6 MiB is its own and the rest the shared binary; the largest
had 59 threads and 59 MiB. Plain workers get two runtime threads; with one a core, these nodes would
need more threads than the usual `pid_max` of 32,768 allows.

Later the binary grew, and an idle worker with it, to 31.5 MiB. Of that, 5.4 MiB were a list of
relocations that is read once. With the list packed by the linker, the worker has 24.5 MiB.

## Giving memory back

12 s after taking three batches of 62 MiB, an idle gateway still had 243 MiB resident: jemalloc
returns pages only while a process allocates. To compare remedies, eight nodes took 16 batches of 1.2
million rows and were then left alone. The figures are one run each, on a busy machine.

| | the gateway's own memory after 20 s | CPU for the load |
| --- | --- | --- |
| nothing | 129 MiB, and 126 after 45 s | 17.4 s |
| jemalloc's background thread | 15 MiB, and one more thread a node | |
| return every page at once | 14 MiB | 21.5 s |
| **a timer that lets jemalloc look at the clock every 4 s** | 15 MiB | 18.3 s |

The first two rows are of an earlier build, and the second had six nodes. Both losers are settings of
the allocator (`_RJEM_MALLOC_CONF`), so there was no code to keep.

## Panics

A panic in any task of a node stops the node, since the cluster copes better with a dead node than
with half of one. The exceptions are a client's request and a query's work on other nodes: there a
library may panic on what the client sent, and the retries would fell every replica in turn.
