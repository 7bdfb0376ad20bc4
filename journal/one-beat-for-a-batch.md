# One beat for a batch: fewer packets, and fewer wake-ups

**The problem.** At the small scale half of all bytes were TCP/IP headers, and a third of the CPU went on waking threads. A capture of the loopback interface, and `perf stat`, gave this
for each batch of `87e54af2`, with its three queries:

| packets | before | now |
| --- | --- | --- |
| copies, and their replies | 2.0, 2.0 | 3.0 together |
| bare ACKs of those: at once; after 40 ms | 1.1; 1.5 | 0.1; 1.5 |
| commits to a gateway, and their bare ACKs | 0.8, 0.8 | 0.8, 0.1 |
| pages with folds; polls with their replies; bare ACKs | 2.3; 2.3; 1.2 | 1.6; 1.6; 1.4 |
| Raft and ticks | 4.0 | 1.8 |
| ad hoc scans and the rest | 0.8 | 0.7 |
| all | 18.9 | 12.6 in that capture, and 12.0 to 12.3 when the nodes were not short of CPU |

It also took 524 system calls, of which 201 were `futex`, and 138 context switches. About 30% of the wake-ups were tokio rousing a second thread that found nothing to do,
and 45% were jobs going to another thread and back. An idle cluster took 65 µs of CPU for each switch, so on a virtual machine the count of switches is nearly the CPU.

## What it came to

Three runs each, in turn, on 32 AMD EPYC cores that ran nothing else. The later build also has [a new coding of copies](series-dictionary.md) and cheaper queries.

| | `87e54af2` | now | aim |
| --- | --- | --- | --- |
| small scale, KB/s | 203.2, 199.0, 199.6 | 155.4, 155.4, 160.0 | **140** |
| cores | 2.43, 1.98, 2.16 | 1.47, 1.43, 1.52 | **1.2** |
| p99 of writes; of dashboards, ms | 51 to 73; 52 to 78 | 133 to 136; 121 | 250 |
| the same with `--round-trip-ms 30`, two runs | | 203, 204; 155, 156 | 250 |
| idle: KB/s; cores | 10.7 to 10.9; 0.09 | 9.2 to 9.6; 0.05 to 0.07 | |
| 2,000 batches of 50 a second on nine nodes: B a reading | 14.5, 14.9, 14.5 | 7.9, 7.9, 7.8 | **5** |
| µs a reading | 52, 52, 54 | 23, 25, 24 | **8** |

The price is latency under a steady load: a median of 81 ms for a write in place of 31, and of 66 for a dashboard. At 30 ms between sites the beat is shorter and there is no spare, and the
nodes sent 178 KB/s, counted through relays that acknowledge packets sooner than a distant node would.

One run of the full scale took 12.9 cores, with p99s of 182 and 174 ms. All but its copies came to 1.38 MB/s. Its copies took 10.3 MB/s, or 2.63 B a reading where 1.15 is usual. The history goes through the
gateways, whose dictionaries cannot hold 40 million series. A slice of that scale takes 1.14 B, and 1.5 to 1.8 B if its gateways have too little memory.

## Each change by itself

These are single runs on a busy machine, where counts hold and times do not.

| step | packets a batch | KB/s | switches a batch |
| --- | --- | --- | --- |
| at first | 18.9 | 197 | 138 |
| only `ledger_tick_ms=100` | 15.7 | 179 | 101 |
| only `threads=1` | | | 81 |
| that beat, the timetable, delayed ACKs, and a feed without digests | 12.9, 13.6 | 157, 164 | 96, 114 |
| and the spare, one grid for timers, and one thread on workers | 12.6, 12.0 | 159, 154 | 73, 83 |

- **A longer beat alone gains little**, since each batch keeps its own exchanges, and each exchange that is more than 40 ms from the next ends in a bare ACK.
- **The [timetable](../crates/ingest/src/intake/timetable.rs).** A commit waits for the beat in any case, so the batch waits at its intake, and its copies leave just in time. With 2,000 batches
  a second, headers fell from 6.5 B a reading to 0.8. We kept one message for each batch. They share packets below it, and a message for many would have saved about 20 B of 400.
- **ACKs.** Linux stops delaying them once it has waited in vain. Turning that on again before each write, as we did, came too early: the kernel turns it off 40 ms after the last *read*.
  It is now turned on 50 ms after that read. This spares 1.7 packets a batch, and nine calls of `setsockopt` of 14.
- **A connection is looked at only while something is unconfirmed.** That took 0.5 calls of `getsockopt` a batch in place of 4.7. A silent peer is pinged after 400 ms, where it was 400 to 600.
- **[The feed leaves out digests](../crates/ledger/src/known_digests.rs)** that the worker has just worked out, for one checksum of 64 bits. With the longer beat it went from 10.2 KB/s to 9.1, and with this to 6.1.
  To name only attempts would need each batch's identity in its copies, and gain about 1% more.
- **The spare.** Of two other replicas one lets its reply linger, and they take turns. Data packets between replicas fell from 3.5 a batch to 3.0. Its copy leaves and is synced as soon as before.
  If the other is late, the spare is asked, which takes a round trip. So it is used only where copies take under 15 ms. A frozen spare is noticed one beat of that partition later than before.
- **[One grid for timers](../crates/host/src/rest.rs).** In a trace of a worker, timers were about half of the wake-ups of its async thread. This was not measured apart from the single thread.

## What went wrong

- **The first timetable gained nothing: 19.3 packets.** A worker learned the beat from a reply that had lingered for 5 ms, and three timers added a millisecond each. So most commits just missed their
  tick, and took an express entry each. The beat is now told as of the request's arrival.
- **The long beat began as soon as two requests overlapped.** Two clients that waited for their answers were slowed threefold until the bypass noticed them, and three tests said so.
  It is now [short until a load has been steady](../crates/ledger/src/period.rs) for a while, and light loads go as they did. Distance was at first judged by the last 32 entries, however old.
- **Header compression stopped after 4 KB**, which one entry now passes at 550 batches a second. The ledger took 275 B a batch in place of 182 until long lists were compressed to their end.
- **Copies gathered for a fixed millisecond**, but 22 of them take longer to code, and left in ten packets.
- **A longer beat set off a false trial of bypass**, for 0.3 s, in 16 of 100 runs of the test of a steady load. Requests that had been timed for the short beat all seemed prompt on the long one.
  The first guess, the coarse unit of a commit's waiting, changed nothing (23 of 150). Now no trial begins for three beats after the beat has grown: none of 60 runs fails, and the test is unchanged.

## What is left, and what was not built

**Eight packets are out of TCP's reach.** Each beat with news costs a worker three packets: the fold, its reply, and the bare ACK of that. No socket option lets Linux wait longer than 40 ms.
By arithmetic the floor of this design is about 11.

| option | by arithmetic | why not |
| --- | --- | --- |
| Small packets as datagrams, with TCP to repeat the lost | 115 KB/s | It is a second protocol for reliability. It would need its own encryption, the relays of the fault run would not carry it, and the kernel counts no bytes for a UDP socket. |
| One site refreshes a partition, and tells the other gateways | 3 packets fewer | Memos and lists of strays belong to one gateway, and each query would cross sites once more. |
| The second replica reports the commit | 0.9 fewer | Parts, clauses and tokens would travel with each copy, and the verdict would have to come back. |
| A beat of 170 ms between near sites | 1.7 fewer | The gain would vanish at 30 ms, and users would pay for it. |

**Batches of 50** take 174 B in the ledger, of which 16 B of digest to five followers and through two relays are 101. With 156 B of copies, 250 B in all cannot be reached with six voters.
Their CPU is spread thin: HTTP, Arrow's schema, the coding, and the ledger's index on six nodes each take under a tenth.

**Twelve gateways** in three sites move 295 KB/s, 1.9 times as much as three, where they moved 573, or 2.9 times. The aim is 1.5. We did not have a site's gateways share their link to the ledger.
Each must still get every entry and send its tick, so that would save at most two of five packets a beat, or 3%. About 100 of the 140 KB/s that they add are their own refreshes.
Sending those through one gateway of the site, as a merger, should come to about 1.55 times.

## The variants on a quiet machine

Three runs of each at the small scale, on 4124adc5 and 32 EPYC cores. Their cores, latencies and verdicts were not kept.

| variant | all bytes, KB/s | of which queries |
| --- | --- | --- |
| plain | 158, 160, 159 | 15, 15, 16 |
| `keyed` | 157, 159, 160 | 15, 17, 16 |
| `corrected` | 318, 361, 444 | 128, 170, 249 |
| `kafka` | 769, **9,010**, **9,140** | 528, 8,720, 8,890 |

Why the queries of `kafka` move so much, and differ so from run to run, is not known.

One run of the full scale for 120 s, on c8ac5a23 and an otherwise idle machine, counts: 5.88 MB/s on 11.56 cores, and 1.17 B a copy. So the estimate of 7.4 MB/s from an overloaded machine was too high. It was not timed in turn against febcaf38.
