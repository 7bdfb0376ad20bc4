# Where writes and dashboards wait when sites are 30 ms apart

## The problem

At the full size, with three Q5 a second, dashboards had a median of 260 ms and a p99 of 1,080, and writes 208 and 351. With few scans the medians were 135 and 167, so the limit of 250 ms had no slack even then.

All figures below are from slices on eight cores of one machine: `bench --scale full --variant corrected --nodes 36 --collectors 1200 --round-trip-ms 30`, with temporary tracing. Other programs loaded the rest of that machine, and at times these cores too. **Each figure is from a single run.**

## Where the time went

These are medians in ms. The beat is 70 ms, and the leader's round takes 36.

| step | at the leader's site | elsewhere |
| --- | --- | --- |
| a write: a part that goes ahead, in a third of the batches | 36 | 36 |
| a claim with its probe, in 55% of each collector's first live batches | about 130 | about 180 |
| waiting for its slot | 36 | 35 |
| the copy and its syncs | 35 | 35 |
| from then until the tick leaves | 21 | 20 |
| the tick | 36 | 77 |
| a dashboard: waiting for the tick, and the tick | 72 | 114 |
| a refresh, on every other tick | 8 to 20 | 34, through the hub |

Of a worker's 3 to 8 ms in a refresh, a third is its wait for the feed and the resolver, and 0.9 ms are the CPU of its jobs.

## The changes

| change | before | after |
| --- | --- | --- |
| **A batch that would be alone in its beat is [copied at once](../crates/ingest/src/intake/timetable.rs)** where replicas are far. Its parts travel beside it, and its commit cannot miss a beat. | writes: median 163, p99 232 and 233 | 140; 187 and 185 |
| **A busy partial is [refreshed ahead](../crates/query/src/gateway/cache/entry.rs)** if that takes 20 ms or more. The next tick's reads need the entry that has just been applied, so the refresh has a whole beat before anybody waits for it. | dashboards: median 113 and 115, p99 181 and 183 | 103 and 102; 150 |
| **A claim waits for no beat.** A meter that lacks its history's last two rounds has an open future, which its first live batch claims. | the slowest 1% of such batches at a far site: 400 | 310, with the first change |
| **The voters' time is asked for [in the background](../crates/ingest/src/intake/clock.rs)** while batches keep coming. | one batch a minute at each node waited a round trip | not measured apart |
| **The refresh of a partial that has lain unread is [admitted](../crates/query/src/gateway/admitter.rs)** by the rows that it lacks. | see below | not measured apart |
| **A leader takes no gateway's tick for a client that waits.** | see below | |

The first two were measured together, without scans and after the first batches, but each concerns only its own kind of request.

A refresh ahead serves one tick, where another serves two. The slice's workers had 28% more folds, and its queries moved 14.6 KB/s in place of 11.5. By extrapolation that is 0.1 MB/s at the full size. Where a refresh is quick, or the beat is short, nothing changes.
In two runs side by side on 18 nodes, all bytes were 233.5 KB/s before and 226.6 after, so the cost is within what the data vary by.

## Scans beside dashboards

**No slice doubled the dashboards' median.** With ten or twelve Q5 a second, and the eleven workers of the hub's site held to two cores, it rose from 113 to 125 ms, and the p99 to 370.

| suspect | finding |
| --- | --- |
| Locks that a scan holds while it has lost its core | Not the cause. In twelve seconds of such a run, threads of the usual priority waited over 20 ms for a lock twice, and at most 21 ms. They waited that long for a core 50 times, and in another run mostly behind each other. |
| **A Q5 that has been asked before** | About one in forty finds its partial still cached. Its refresh passed for a dashboard's, so all workers folded up to 90 s of rows at once at the usual priority, for 13 to 88 ms of CPU each. The longest refreshes of dashboards, of 200 to 310 ms, lay beside one of those. |
| Virtual machines whose every core is busy | Not tested. At the full size scans also raised the median of writes by 41 ms, and in no slice by more than 20. Writes share little with scans but the machine, whose tunnels run on the same cores. |

## After the leadership had moved

With the leader frozen for 0.6 s, a worker took over. The ledger then made 230 entries a second in place of 14, for as long as the run lasted, and headers took 120 KB/s in place of 46.
At this distance the gateways' ticks arrive 26 ms after the leader's last answer, so they all seemed to come from clients that wait, and a leader without clients of its own began one bypass after another. Ticks that were timed for the beat now count as they do between near sites.
Side by side after such a move, all bytes were 322 KB/s without that and 249 with it. The medians were then 145 ms for writes and 105 for dashboards, against 140 and 102 where the hub leads.

That is not what the full size showed, where a gateway took over and both medians stayed 30 ms higher. **That case was not reproduced,** but the table above accounts for it.

- The hub is the first gateway, wherever the leader is. Away from the leader it learns of an entry 15 ms later, and the leader's own dashboards must cross to it. A refresh ahead hides that as long as it takes under 40 ms, where 70 are hidden otherwise.
- Hints keep a producer within its site, so those that have left a site for its outage stay away. If that site then leads, every write is one from elsewhere, which takes 41 ms longer.

## Not built

| option | why not |
| --- | --- |
| A shorter beat | It costs bytes everywhere, and the marks can be met without. |
| Answer a read once three of six voters have confirmed the leader | It would spare a far gateway 37 ms, but is a change to consensus, beside voters that may forget. |
| Move the hub to the leader's site | Each move is a whole gathering, and gains only for refreshes of over 40 ms. |
| Keep scans off one core of each machine | It might help virtual machines, but costs an eighth of the scans' peak, and no slice can show its gain. |
