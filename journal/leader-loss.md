# Losing the leader

A frozen leader held requests for 1.3 s on 101 machines. The aim is 0.7 s with 30 ms between sites, with no clock trusted for safety, no
elections on a busy machine, and no more bytes.

## Where the time went

The ledger alone, in simulated time with round trips of 30 ms: 24 losses of each kind, with 3, 5 and 6 voters and 10 or 200 requests a second.
Figures are the median and the worst, in ms (`cargo test --workspace --test cluster failover -- --nocapture`).

| from the fault until | killed, before | now | frozen, before | now |
| --- | --- | --- | --- | --- |
| a gateway knows of an election | 805 / 910 | 100 / 100 | 800 / 910 | 300 / 330 |
| it knows the new leader | 865 / 980 | 160 / 160 | 865 / 980 | 360 / 390 |
| the longest wait of a save or a read | 1,028 / 1,167 | 275 / 307 | 1,012 / 1,204 | 488 / 514 |

Two thirds went on waiting. An openraft follower honours its leader's lease of 500 ms, and then waits 200 to 500 ms more, even if the leader's
sockets have closed. The election took 60 ms after that. The last 150 to 220 ms were the request's own time before the fault, a pause of 40 ms
between retries, the gateway's tick and the leader's, and the commit.

## Options

- **Shorter timers in the library.** One setting is the lease, the longest election timeout, and the time within which a leader must hear
  a quorum or refuse writes. At 200 ms it would stop the ledger whenever round trips reach about 100 ms. Heartbeats would have to come more often, and they are
  most of an idle cluster's bytes. We did not build this.
- **A failure detector of our own, with the library's timers as the last resort.** This is [`failover.rs`](../crates/ledger/src/consensus/failover.rs).

Each follower keeps one call to the leader open that is never answered, and so hears at once of a closed connection. That, or 175 ms of silence,
makes it send a ping, which needs neither the leader's disk nor Raft's task. If the ping fails, or 80 ms pass, the follower has lost the leader. It then asks the
other voters for their backing, which is a pre-vote. They back only a better log, or a higher node among equals, so there is no random wait and no split vote.
The election that follows is the ordinary one, with its two rounds and [its rule for returning voters](returning-voter.md). The model already lets a candidate campaign at any time.

Three things keep a busy machine from looking like a frozen leader:

- A quorum must have lost the same leader, so one follower's trouble sets off nothing.
- The 80 ms are counted in four steps of the follower's own timer. Its own stall counts as one step, and a shortage of cores stretches them all.
- A follower waits twice as long as the slowest recent ping took, which fades by half in 10 s. A ping is timed even if its answer comes after the election, so a mistake teaches it.

After the election, waiting requests wake when the leader changes and skip the ticks. A follower that has lost a leader to silence also marks that node as suspect,
so that its gateway's queries go round the node's worker and do not wait to hedge. Nothing in the query crate had to change.

## What a client sees

Whole nodes in simulated time, where even a round trip within a site takes 30 ms, and the leader is also a gateway and a worker. The longest wait at the other gateways, in ms
(`cargo test --workspace --test queries leader_loss -- --nocapture`):

| cluster | killed: save / query | frozen: save / query |
| --- | --- | --- |
| 3 nodes in 3 sites | 306 / 287 | 524 / 504 |
| 9 nodes in 3 sites | 311 / 347 | 511 / 557 |
| 8 in 2 sites, or 9 in one | 315 / 378 | 528 / 648 |

In the last row, workers that follow the ledger through the frozen gateway wait 150 ms before they ask another.

Real processes, 3 or 9 of them, on a machine whose 32 cores had about 100 threads to run, where the slowest request with no fault took 250 to 350 ms
(`tallyfold bench --faults --round-trip-ms 30 --only pause-leader,kill-leader`, column `elsewhere`):

| the leader is | `54f7501` | now |
| --- | --- | --- |
| killed | 959 to 1,265 ms, 4 times | 329 to 445 ms, 6 times |
| frozen | 1,054 to 1,251 ms, 4 times | 452 to 662 ms, 12 times |

An earlier form, which pinged after 150 ms and waited 100, took 548 to 725 ms in eight freezes, and once missed the aim. Its timing differs by only 5 ms, so
expect a miss now and then on a machine as busy as this. Each loss cost exactly one election.

## The soak

`tallyfold bench --faults --round-trip-ms 30 --only starve-cluster` runs four busy loops for each core and a flood of synced writes, and reports the rise of
`tallyfold_ledger_elections_total`. We put nine nodes and their clients on two cores with `taskset`, and ran it twice for 40 s with `overload-cluster` between. Requests took up to 2 s
when starved and 4.9 s when overloaded. There was no election, nor in 180 s more on four cores.

**Overload on an overbooked machine does still set off elections.** With about 300 threads to run on 32 cores, three steps of `overload-cluster` had four, and `54f7501`, run beside it, at least as many by its logs.
Ours were two hand-overs and two from the library's timers, and the new detector began none. In one, the leader was a gateway and logged nothing for four seconds. Raft shares its
threads with all of a gateway's requests, so a runtime of its own is the next thing to try. An earlier step of that kind had three elections, whose logs were not kept.

In simulated time, four minutes of each:

| trouble | elections |
| --- | --- |
| every disk takes up to 800 ms a job | 0; before, 2 in one of the minutes |
| each message takes up to 150 ms | 0 |
| a follower stalls for up to 2 s, again and again | 0 |
| whoever leads stalls for up to 400 ms, twice a second or so | 5 |

## Bytes

A healthy leader gets no pings at any load from 0 to 200 requests a second, which is a test. The open call costs one message for each replica and election. Workers take no
part, so none of this grows with the cluster; we did not run 600 nodes. At the small scale, on real processes, idle traffic was 10.7 KB/s before and 10.8 after, and the full load 238 and 235.

## Wrong guesses

- **That 150 ms of silence is unusual.** A heartbeat is skipped if an append went out in the 75 ms before, so under a light load gaps reach 175 ms, and pings were 2.4% of all messages.
- **That the library's server metrics change only with the leader or the voters.** They changed with every append. The open call was renewed each time, and idle bytes rose by 40%. The byte budget caught it.
- **That a new leader takes writes.** It refuses them until a quorum has answered it, and the gateways' first ticks arrive just before those answers. That cost one loss in eight 100 ms more. The leader now holds them.

## What it costs, and what is left

- A leader that stalls for about 300 ms out of the blue is replaced, where it used to have 700 ms. That election costs less than the stall did.
- Just after slow pings, a freeze is noticed later, and at worst as late as before.
- Among equal logs the voter with the highest number always wins, wherever it stands.
- A request that was sent to the frozen node itself waits for its client's timeout.
- An election still takes two syncs of a vote, one after the other, so slow disks lengthen it.
- A leader whose disk has really become slow now hands over after eight syncs under any load. Under a heavy one it used to take [one](bugs-found.md#by-counting-elections).

## Under more load

`benchmarks/kills-hold-other-sites.py` offers 600 requests a second with 30 ms between sites. At first it did not hold, on a machine with a load of 130 to 260. The longest at other sites, in ms, of live writes and of dashboards:

| killed | before the [window's slack](scheduler.md#between-far-sites) was mended | after |
| --- | --- | --- |
| nothing | 247 / 190 | 519 / 917 |
| a gateway | 323 / 1,022 | 285 / 1,634 |
| the leader | 1,143 / 672 | 486 / 916 |
| its site | **3,833** / 532 | 755 / 1,251 |

The second run broke the mark by its scans, which took 5 s even with no fault, and by two 429s while a worker was frozen. A third had waits of 19 s with no fault, and says nothing.
In `bench --faults --round-trip-ms 30` at a load of over 200, nine such kills failed no request at a sound node. The longest waits there were 0.6 to 1.3 s seven times, and 2.7 and 2.8 s. At a load of 90, three kills took 0.5 to 0.7 s.

### The generator was late

*This is about work that was [never released](unreleased-work.md).*

Part of those waits was the benchmark's own. A schedule that was behind started one request for each turn of its event loop, so it fell up to 2.7 s behind, and a time runs from when a request is due. It now starts all that are due.
Nothing in the nodes changed between these four runs. The longest wait of any request at another site:

| run | the machine's load | the generator's lag | longest | failed |
| --- | --- | --- | --- | --- |
| the old generator | 200 | 2.7 s | 4.55 s | none |
| the new one | 160 to 200 | 0.8 s | 7.72 s | 427, with a 429 |
| the same, with debug logs | 150 | 2.8 s | 28 s | 4,212 |
| the same | 80 | 0.08 s | **0.69 s** | none |

The load needs 1.5 cores, and 2.1 just after the leader's death. In the second and third runs other programs left the nodes 1.3 to 1.7 of their four, so those measure an overload.
