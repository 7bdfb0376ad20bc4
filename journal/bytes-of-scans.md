# The bytes of a scan over meters that move

**The problem.** At the full size, with three Q5 a second, queries moved 1.17 MB/s on `corrected` and 0.26 on the plain table. With one Q5 a minute they had moved 0.20 and 0.05. So one Q5 took about 320 KB, where it takes 70 without moves.

## Where they went

A trial build logged each packet with its frames, and the size of each state in a reply. The slice was `bench --scale full --variant corrected --nodes 21 --collectors 700 --round-trip-ms 30 --phases everything`: seven partitions at their true density, but with fourteen districts each, where the full size has one or two. The last column is arithmetic.

| what | in the slice | of one Q5 at the full size, KB |
| --- | --- | --- |
| **The strays of the distinct count.** 2% of a partition's meters have come or gone, and each went into a sketch. | 1 B each, and 3 B in a group with under 129 | 120 |
| **Quantiles.** No district is finished where it lies, since moved meters leave a row or two of it nearly everywhere. | 200 B for a district in a partition | 60 |
| **Those few rows,** each as a group with five states. | 23 B, in 10 to 28 groups | 45 |
| **Mergers.** 200 pieces went through four, whose groups hardly overlap. | none by default | 100 |
| **Lists of strays.** A worker fetched each new one from each gateway. | two calls a second for a partition | 50 KB/s in all |

The lists had been the first suspect for the payload, and are only packets. The probes of slow folds were 17 of 720 packets a second in the slice, and by arithmetic most of what Q5 added to the headers at the full size. They belong to hedging.

## The strays

| option | verdict |
| --- | --- |
| Send places in the list of strays, which both ends have. | About 4 bits each for 8, and a merger could not merge them. Not built. |
| Count each stray as a half. | It sends nothing, but is 1% off in every answer, and breaks the bound after an hour of moves. Not built. |
| Choose a rate that is safe whatever the other partitions have. | They may have as many strays as this one has private values, so it allows one in four at best. Not built. |
| Keep each partition's sample apart, and estimate only the overlap. | It needs no second asking, but cannot be mixed with another partition's full sketch. Not built. |
| **[One nested sample](../crates/summary/src/distinct/sample.rs), at a rate that each partition chooses and the gateway checks.** | Chosen. |

A partition spends 0.4% of its private values as a standard error, and the gateway allows 0.55% of the whole. If that fails, and with the first delta in any case, the partition is asked as if all its strays were new. The state is then the very one that it would have been, so a dashboard is as close as before from its second refresh on.

**The price** is that a first asking is no longer nearly exact. The worst of 22,275 counts of Q5 was 1.08% off, where it had been 0.02%, and the bound is 2% at 99%. A failed check costs the sampling partitions a second scan.
The first check went by the sample's own estimate. By arithmetic, chance alone would have failed it in some percent of Q5, so tallies now say how many strays they have left out.

## What each change gains

These are single runs on four cores of a machine with a load of 100 to 300, and the new builds were not release builds. **No time can be compared,** and none was run three times.

| change | measured | at the full size, by arithmetic, KB/s |
| --- | --- | --- |
| The sample; and a group that has only strays may travel as its rows | queries, with one Q5 a second: 34.0 to 25.6 KB/s | 300; 100 |
| A fan-in of 256 | In a disturbed run with a fan-in of three, a merger's reply was as large as its inputs. | 300 |
| New strays travel with the fold that first names them | not by itself | 50 |
| [Rice codes](../crates/summary/src/even_sample.rs) for a thinned sample | 111 B for 206; 523 for 662 with five groups | 70 |

With all four and three Q5 a second, 15 nodes' queries moved 40.7 KB/s for 47.1. On 21 nodes they moved **75.4 for 68.7**, in a run whose cores were nearly full, so that late pieces were probably repeated. A slice has no mergers, and ten times the full size's share of quantiles.
**In both of those runs the headers were 2.2 to 2.5 times the old build's,** the ledger's bytes 1.6 times, and writes 50 ms quicker. A plain worker sent most, so the leadership had probably moved to it and the beat was short. On nine nodes, where the gateway n0 led, writes took as long as before. That is not traced.

A tally is replaced by each delta, which is why no row could travel beside one. But a stray is in no tally.

## What is left

Packets of the slice, a second, with the bare ACKs that follow them by a count of silences of 40 ms:

| exchange | packets | at the full size, with ACKs |
| --- | --- | --- |
| a batch's two copies | 6, of which 2 are bare | 5,000 |
| a small part, through a gateway | 12, of which 4 are bare | 4,800 |
| a commit | 3 to 4, since its reply takes over 40 ms | 3,300 |
| a refresh of a partition | 3 | 2,700 |
| the feed of a worker that no dashboard asks | 2 a second | 1,200 |
| surveys, audits and clocks | 1.4 a second for a node | 800 |

Each is at TCP's least of three packets for a lone call. None of these was built:

| option | by arithmetic, KB/s | why not |
| --- | --- | --- |
| A spare among the far replicas, for batches and for parts | 45; 20 | A write would wait for one replica and not for the quicker of two, and writes miss their mark. |
| A part's third copy rides with the feed of its own site | 45 | The same. |
| An editor's part goes to one replica, which sends the others a delta | 75 | It takes 8 B a row three times now. Rows in no order would mislead the stream of the live batches. |
| Pieces of a large district thin their quantiles for the whole | 40 | No worker knows the whole under a filter, and a wrong guess costs a second scan. |
