# Why 600 nodes on one machine collapsed

**The problem.** At the full scale one machine kept up for 13 to 30 s, then fell into timeouts and stayed there. Three nodes at three times
their load had answered 429 and recovered, so we had thought overload was dealt with.

## Two wrong guesses

The stalls came at about the time of the first ad hoc scan, so we blamed that. We stopped dashboards from going round a slow wave, and put the
rollups 12 s behind. Both were real weaknesses, and neither was the cause: a run then stalled 19 s *before* its first scan.

What showed it was a plain record, each second, of CPU and disk. CPU rose first, and bytes written followed, 41 s after the load began. That is
about how long a shard takes to fill 4 MiB of log. **An even load fills all 600 logs in the same second**, and each then coded a segment at full priority.
On separate machines there were cores enough for that. The ad hoc scan came once a minute, and had merely been near.

## What starts a stall

| cause | now |
| --- | --- |
| All shards settle at once. | The first segment after a lull is cut short at random, and the others keep that phase. |
| Any pause of two seconds, such as an election, made every shard *quiet*, so that all settled just when the cluster had to catch up. | The longer a shard has been busy, the longer and more uneven [the lull](../crates/store/src/lull.rs) must be. |
| 200 scans each had as much claim to a core as a gateway. | Long scans and the coding of segments run on threads of low priority. |
| That did nothing at first. `cluster up` gave each node a session, and Linux shares the cores among sessions before it looks at priorities. | Each node has only a process group. |

With the first, third and fourth, the machine carried the whole load. Low priority has three traps, and we fell into all:

- **A wave that must catch up is a long scan too**, and on a saturated machine it never did. Only scans from a shard's beginning give way now.
- **Brief work gains nothing by giving way**, and on a busy machine waits many times its own length. The steps of small shuffles did, and an
  [independent check](independent-check.md#the-fourth-and-fifth-checks) saw them time out. Scans of under 500,000 rows and steps on under 1 MiB keep their priority now.
- **A starved thread inside the file system holds everyone up.** With all of settling at a low priority, every fsync on the machine stopped for 14 s while the
  disk was mostly idle, in two runs of two. Since only the coding gives way it has not recurred. We did not find out which lock it was.

## What kept it going

To see that apart from its cause, we took the cores away: 600 nodes at full load need 18, and for 40 s they were given 6.
The benchmark's client keeps 512 writes and 512 queries out, and drops what has waited 10 s for its turn, so afterwards it has 10 s of backlog to send.

| one run each, of 90 s | readings a second | queries a second | a failed query got | after the cores were back |
| --- | --- | --- | --- | --- |
| before | 1.15M | 76 | a timeout | queries never recovered |
| a window on batches; waves keep what they have | 1.23M | 121 | mostly 429 | the stall of fsyncs |
| waves at full priority | 1.10M | 177 | mostly 429 | the same |
| only coding at a low priority | 1.53M | 212 | mostly 429 | the backlog fell steadily, and was gone in about 20 s |

- **Batches.** A gateway took all that fitted its memory, until a thousand threads were runnable, copies timed out and were sent again, and the ledger's
  heartbeats missed their lease: 8 elections, against 2 now. A fixed limit would suit one cluster only. [The window](../crates/ingest/src/intake/window.rs)
  narrows while even the quickest batch is slow, which a frozen worker or a large batch cannot bring about. The price: if every disk slows at once, a
  gateway takes only 16 batches at a time until it has forgotten how quick they were.
- **Waves.** A wave whose asker had gone was dropped with all that the standing question knew, and two questions at a time went round it. So a cluster that
  was too slow for the news was asked for everything. A slow wave now ends with what it has, the next asks for the rest and gets twice as long,
  and a wide question waits or is refused. Nothing goes round.
- **Hedges.** When every probe is late, every call was hedged twice. See [hedging](merge-tree.md#hedging-on-evidence).
