# The ledger

One Raft group (openraft 0.10) orders every batch. It must cost few bytes, answer "what is the newest snapshot?" without trusting a
clock, be back within 2 s of losing its leader, and hold 86M batches a day. The rule for voters that restart is in
[returning-voter.md](returning-voter.md).

The figures here come from the real code on the simulated network and disk (`crates/ledger/tests/cluster`). Bytes are payload and framing
plus 78 B a message for TCP/IP headers and ACKs. Times are simulated: they count round trips and timers, but no fsync or CPU.

## Bytes: ticks, and reads that ride on them

| nodes | commits and reads a second | idle | loaded | p50 / p99, no delay | p50 / p99, 30 ms round trips |
| --- | --- | --- | --- | --- | --- |
| 24 | 100 and 300 | 11 KB/s | 165 KB/s | 27 / 51 ms | 81 / 108 ms |
| 600 | 1,000 and 300 | 54 KB/s | 1,190 KB/s | 33 / 56 ms | 83 / 105 ms |

That is consensus and the workers' feed together, with six voters and three gateways, as first built. The first row is a test, which now takes 99 KB/s of a budget of 120.
Headers outweigh content, so the aim is few messages:

- Each replica sends what has gathered once in 25 ms, and the leader makes one entry of it. A client that is alone never waits for a tick.
- A read that shares a tick with a write needs no round of its own: the entry was proposed after the read arrived.
- openraft tells every follower of every commit in a message of its own. Only gateways need that; the others hear with the next append.
  Workers therefore poll gateways, and a commit wakes only the polls of its partition's holders.

The figures above and under Failover are with that tick of 25 ms. Once headers had become the largest part of all traffic, we tried
longer ones under the small scale's whole load, on real processes (one run each, side by side on a busy machine):

| `ledger_tick_ms` | ledger, feed and all TCP/IP headers | p99 of a write | of a dashboard |
| --- | --- | --- | --- |
| **25** | 204 KB/s | 69 ms | 78 ms |
| 35 | 187 KB/s | 88 ms | 95 ms |
| 50 | 178 KB/s | 109 ms | 116 ms |

The gain flattens, probably because Linux sends a bare ACK after 40 ms without a reply. We chose 35 (`bce3ae3`), and took it
back on seeing what it costs elsewhere. A client that waits for each answer gets at most one a tick as soon as it is not alone: two such
clients had 76 queries a second between them at 25 ms. Five percent of the bytes is not worth nearly a third of that.

### One beat for all

A request used to wait twice: for its gateway's tick, and then for the leader's, whose phase had nothing to do with it. Now the leader says how long
a tick waited, and the gateway moves its own [beat](../crates/ledger/src/group_commit.rs) to an eighth of a tick before the leader's. That pays for a tick of 35 ms:
in the first table's test, p50 / p99 are 26 / 47 ms with no delay and 80 / 109 ms with 30 ms round trips, no worse than with two waits of 25.
A tick that a busy machine delays by more than that eighth waits a whole beat more.

Clients that wait for each answer are recognised by asking only just after answers. The gateway then tries without ticks, and goes on for up to 3 s
at a time if requests really do come twice as fast. A fixed load never speeds up, so a mistake costs three beats. Two wrong guesses: that one gateway could
try by itself, though its clients move on to others that still wait; and that a request comes *after* the answer, though the client may have had
its own a moment sooner elsewhere. With either, eight clients got 28 answers a second each.

On real processes and a very busy machine, two clients now got 408 queries a second, and eight 1,042. Sixteen fell back to 455, probably as their requests
took more than a quarter of a tick to come back, which was the limit then. It is now half a tick.

While batches arrived at a fixed rate, any number of waiting clients could still be held to one answer a beat, for seconds on end. Five ticks in a row had to hold *only* requests that
followed an answer, and one batch or one slow client spoiled that. Now five in six will do; of a fixed load, five in eight follow an answer by chance. In four runs each of
`peak-queries-live`, in turn on eight cores of a busy machine, the steps of 2 to 32 clients got no more than 36 answers a second for each client 7 times in 20 before, and never after. Two clients
got 57 to 369 queries a second before, and 335 to 498 after. The fixed load took 225 and 225 KB/s before, 224 and 228 after, with 18 for the ledger in all four.
The simulated cluster never fell into step under either rule, so the test is of the metronome alone.

Rejected: lease reads, which would save the rounds but rest on clocks.

## Failover

These are the figures of Raft's own timers, which are now only the last resort: see [leader-loss.md](leader-loss.md).

From the fault until a write and then a read have completed, 50 seeds each, 30 ms round trips:

| the leader is | 3 voters: median / worst | 6 voters: median / worst |
| --- | --- | --- |
| killed | 1.01 / 1.26 s | 0.99 / 1.12 s |
| paused | 1.02 / 1.25 s | 0.98 / 1.09 s |
| able to hear but not to send | 1.04 / 1.25 s | 0.97 / 1.11 s |
| able to send but not to hear | 1.53 / 1.97 s | 1.47 / 1.86 s |

The last row has little slack. A deaf leader keeps its followers loyal until it notices, after 500 ms, and falls silent; only then do their
timers start. With election timeouts of 300-500 ms the worst was 2.07 s, so they are 200-500 ms. The 500 ms could be shortened, but it is
also how long a busy leader may stall before it costs an election.

## When everything is slow

On a starved machine the fault run once got "cannot reach a majority of the ledger" with only a worker paused. Busy loops on the same two
cores did not bring that back. Making every sync take a second did, and the ledger had no need of an election to stall:

- **Reads rode on writes**, and so waited for two syncs that they do not need. After 250 ms they now go on alone.
- **A late tick was given up and sent again**, and so was a late append, each time with more to sync. A tick is now sent again while the
  first may still be answered, and an append is repeated unchanged while its peer answers heartbeats.
- **Elections fed on themselves.** A candidate's timer ran out while it synced its own vote. A voter now neither asks for nor grants a trial
  vote for three times as long as its last vote took to sync, plus 500 ms for each term in a row that gave no leader.
- **A gateway took four slow seconds for a cut.** It now gives up early only if most voters do not answer it.

The longest read / write, in seconds; six voters, the median of three seeds:

| a disk job takes | a message takes up to | fault | before | now |
| --- | --- | --- | --- | --- |
| 1 s | 15 ms | none | 6.5 / 6.5 | 1.0 / 3.9 |
| 1 s | 15 ms | all links stand still for 0.6 s | 13.8 / 13.8 | 1.5 / 3.6 |
| 1 s | 15 ms | the leader is deafened | 20.8 / 20.8 | 13.4 / 14.5 |
| 0.3 s | 200 ms | the leader is deafened | 10.6 / 10.5 | 4.1 / 4.6 |
| no time | 15 ms | the leader is deafened | 1.4 / 1.3 | 1.4 / 1.3 |
| no time | 300 ms | none | 4.4 / 4.0 | 3.6 / 3.5 |
| no time | 400 ms | none | 23 / 23 | 14 / 12 |

With real processes, a debug build and syncs of a second, two runs of `pause-worker` failed 6 and 5 requests before, and none after.

The last two rows were mended only [later](bugs/ledger/slow-links-never-lead.md). The library refuses writes unless a majority has answered within the fixed 500 ms, so round trips of
300 ms keep unseating the leader. Keeping a leader without a majority silent for 4 s, not 1.5 s, halved the third row, but made a standstill
of 1.2 s cost 6.7 s instead of 2.1, and was dropped. Two wrong guesses: that heartbeats wait behind syncs, and that the hand-over to a
faster disk was firing.

## Storage

Old records have since been [sealed](sealing.md), and fjall has given way to its own tree.

- **The log is our own**, on the host's `Disk`, so that the simulation tears and rots the same files that a real node writes. It is short
  (checkpoints every 4,096 entries, 8,192 kept) and all in memory. Each frame names the entry before it: without that, losing a frame that
  overwrote a suffix would join new entries to old ones.
- **Only unchanging records go in fjall**, two keys a batch. Catalog, layout and totals are one small checksummed file, written at each
  checkpoint. Keeping those in fjall too would save that file, but then a damaged journal could leave totals and records that disagree.
  Records that never change may safely be ahead of the rest, and are not synced between checkpoints.
- **A snapshot transfer** streams the live index in pages of 256 KB into a new index beside the old. The leader puts off checkpoints
  meanwhile, or a long transfer could end after the log that follows it had gone.
- **A disk error** ends that run of Raft. The next starts from what the disk holds, like any restart, and writes the log anew, because
  after a failed fsync the page cache shows bytes that the disk will never have.
- Damage is given up only when another replica is known. A cluster of one with a hole in its log refuses to start and changes nothing.

## Commands that come twice

A commit is recognised by its identity, before fences and epochs, so a retry hears that it was saved. Naming tables by id makes a late `DROP`
harmless, but not a late second copy of a `CREATE`, which would revive a dropped table. So every such change carries a nonce; the state
remembers the last 1,024 answers and refuses what is older than those.

## Leaders that make way

An independent check found that a gateway cut from the leader alone served nothing, and that a leader with a slow disk slowed
everyone. Relaying the leader's messages through a third node would mend the first only, and would send entries to a relay for every
node that is merely dead. Handing leadership over mends both, and a planned stop too. It is only advice, followed by an ordinary
election; a voter that has not caught up since its restart declines.

| simulated, 30 ms there and back | before | now |
| --- | --- | --- |
| longest save and read while the leader stops | up to 2 s, as for a crash | 0.24 s |
| a gateway is cut from the leader, either way or both | until the link is back | 2.5 to 2.8 s |
| the leader's disk takes 150 / 500 / 1,500 ms a job, one client | for ever slow | slow for 4 / 8 / 36 s |

At first a stranded gateway that was a voter could pick itself to call the leader, and recovery took up to 10 s.

A leader that has lost its seat as a voter hands over too.

## Pages of the feed

A page held up to 4,096 entries of each partition. Most entries are small, but a long producer's name and sixteen long keys make one of 3 KB, and so
12 MB for each partition. A worker gives a poll 1 to 3 s, so on a slow link it would never have got its first page. A page now holds 256 KiB of entries, shared among the worker's
partitions, and more only to finish a snapshot. The catalog and the layout come on top, when they change.

## Not done

- A change of layout sends every worker the whole layout, which grows with the square of the cluster.
- A member's address, site and roles cannot change, except in a cluster of one: it must be retired and join under a new id.
- A cluster of one cannot tell rot in the last frame of its log from a torn write.
