# An independent check

A system's authors test what they thought of. So the promises were checked once more by someone who had written none of
it, with a client and a checker in Python that share nothing with ours and recompute in whole numbers and fractions.

## What was held to be promised

| promise | how the record was judged |
| --- | --- |
| saved once | Each acknowledged batch is listed once, by every gateway, at the snapshot that every acknowledgement named. At most one says `"duplicate": false`. Other rows under its identity get a 409. Nothing unsent or refused is listed, and a listing never changes. |
| never stale | An answer holds every batch that any client knew of before the question was sent. |
| exact | Counts, sums, extremes, means, variances, distinct counts and medians equal the recomputation to the last bit, from rollups and from scans, also with `as_of`. |
| bounded | At most 1% of estimates miss their bound. |
| never backwards | No answer lacks a batch that the one before it in its session covered, across gateways. |
| never silently incomplete | An answer is partial only if allowed, equals the recomputation without what it lists, and states the true size of each gap. |
| service | A lost worker fails no request. With the leader, a gateway or a site lost, saves and complete answers go on. Each refusal is a 429 or 503. |
| healing | Within a minute of each fault `/v1/cluster` says healthy, and a replica that it calls whole can answer alone. |

Six writers sent CSV and NDJSON out of order, with retries, replays, twins through two gateways at once, and batches
abandoned in doubt. Six readers asked six questions under each `on_unreachable`, with and without sessions.
The checker caught all five faults planted in a record: a double merge, a stale answer, a silent gap, a lost batch, and a
variance that was off in its last bit.

## On one machine

Ten clusters of 3, 6, 9 and 12 processes went through 65 faults. Each node had a network namespace, so cuts dropped
packets silently.

- Killed, paused or cut off: a worker, a gateway, the leader (also one way, and one link), a site, two and all replicas
  of a partition, all nodes, a restart with a site down, and random groups with no time to recover.
- Disks: empty, old, torn, with a bit flipped in every file (also under a running node), full on one node and on all, and
  another node's. A voter wiped or rolled back while the rest of its majority was dead and only laggards were left.
  A voter wiped after 13,000 entries, more than the log keeps.
- A dead worker replaced; a worker added; a worker, a paused worker and a voter retired; 600 more clients at one gateway.

After the fixes below, **85,481 requests broke no promise**: 51,847 acknowledgements of 45,556 batches, 22,115 answers (379
of them partial), and 1,070 listings. None of 10,440 estimates missed its bound. Losing the leader paused service for 0.7
to 1.0 s, or 1.6 s when it could send but not hear; losing a worker, for 0.1 s. The flooded gateway answered 429 and
peaked at 610 MB. The machine was overloaded throughout, so these times are upper bounds.

## On 9 virtual machines

Power was cut during ingest, which drops what was not synced: three times each on one, two and all three replicas of a
partition, and nine times on all nine machines. Replicas were frozen together just before, so that they failed at one
instant. Some cuts came with slow disks, some with 3% of packets lost, and one after the clocks had been set a day apart
and then 400 days back. **41,291 requests broke no promise, and none of 19,438 batches was lost or counted twice.**

As a control, the same nodes ran with an `fsync` that does nothing. One power loss then broke 553 acknowledgements, and
the checker said so.

## What was found

No wrong answer, but [three bugs](../bugs-found.md#by-an-independent-check), all fixed:

1. Nodes started on each other's disks deleted every copy of their data.
2. A gateway that is also a worker could deadlock until its queries timed out.
3. An empty body was saved as a CSV batch.

Two weaknesses remain, and are among the [limits](../../docs/guarantees.md#limits). A gateway that has lost only its link to the
leader serves nothing. And a leader whose disk took about half a second to sync stayed leader, and slowed the writers from
about 105 acknowledgements a second to 6; a worker with a still slower disk cost nothing.

Of 530 probes of the interface (every type and format, edge values, status codes, the shape of each reply, the cluster
commands), 527 passed. The other three asked for what was not yet built: `tallyfold load`, the PostgreSQL port, and
`retention`, which was accepted and had no effect.

The check itself was wrong twice. It killed a gateway and demanded that no request fail, and it waited for `healthy`
while keeping a voter dead. It now kills two replicas that are not gateways, and waits for the partitions to be whole.

## The second check, with every shortcut on

The commit checked is `5fff571`, again by someone who had written none of it. All of the above that runs on one machine was repeated.
The power losses were not. A second workload was added, since the first would have passed most shortcuts by: producers that send the
same meters again and again, a hot district, meters that roam, batches two days late, and 19 questions asked over and over, on 6 to 36 nodes.

| promised since | how it was judged |
| --- | --- |
| No shortcut changes an answer. | As above, for stats by district and hour, exact distinct counts and percentiles, top-k and `HAVING`. A tie at a `LIMIT` must go to the smaller key. |
| The same holds in a shuffle. | One cluster ran with `gather_bytes=20000`, `slice_bytes=50000` and `fan_in=2`. |
| The same holds on PostgreSQL's wire. | Two more readers used psycopg, in text and binary, with a connection as their session. |
| A batch is kept for its retention, and then stays gone. | A second table kept 10 s of batches through every fault; 1,367 expired. |
| A leader that is stopped hands over. | Six SIGTERMs paused service for 0.2 s at most. |
| An interrupted load can be repeated. | The loader was killed four times, each just after a gateway. Then two ran at once, and a third. The count, sum and sum of squares of 4,000,000 ids were exact. |
| A revoked token is refused everywhere. | One cluster ran with TLS. A gateway came back on a disk from before the revocation, and never honoured the token. |

The shortcuts were really taken. Of 1,183 plans that `EXPLAIN ANALYZE` gave during these runs, 827 had a standing question, 748 finished
locally (601 with strays), 472 used a rollup, 397 dropped groups early, 117 were pruned and 14 were shuffled. A top 10 of 6,000 groups that
lie everywhere typically merged 20, and two exact percentiles moved 1.2 KB. A random 8-byte id for each meter added 1.5 to 3.4 B to all the
copies of a row together, so copies were short. Rows settled into segments. The five planted faults were caught in this workload too.

**In 16 clusters, 114 faults and 159,781 requests, no answer was wrong and no batch was lost or counted twice.** There were 88,059
acknowledgements of 75,773 batches, 52,912 answers (819 partial, 6,754 on PostgreSQL's wire) and 2,292 listings. None of 256,911 estimates
missed its bound, and all 533 probes of the interface passed. A trial on a slightly earlier build, of 125,711 requests, found none wrong either.

### What failed

**Two of the 16 clusters failed the check of service**, which allows a question 3 s. Neither was run again on that commit. The load average
was 40 to 60, on 32 cores.

1. **Forced shuffles ran out of time while a worker was paused or cut off**, five times, two of which the check counted; the others began
   between faults. Such a question makes some 500 calls, and took up to 1.5 s with no fault. Both such runs of the trial failed too. One, at a
   load average of 340, also kept losing its leader, even before any fault.
2. **A replica that was called whole could not answer alone.** A bit had been flipped in each of its files, and the one in its newer segment was found
   just after the other two replicas were killed, 2 s after `healthy`. That is the known [limit on rot](../../docs/guarantees.md#limits).
   In those seconds two standing questions that allowed a partial answer timed out instead. The likely cause, not confirmed, is 2 s behind
   another asker's wave and then 1.5 s for the replica to catch up.

**Promise 5 left out a case.** With every copy of a partition destroyed, a probe demanded a refusal, and in the trial got the complete and
true answer: the question stood at the gateway, and the partition had nothing newer. The guarantees now say so. The probe now demands a refusal
of a new question, and a refusal or the true answer of the old one; the change was reviewed by another.

The new checker was wrong once, too. It demanded that tied rows *within* a `LIMIT` come in the order of their keys, which nothing promises.
It now demands the right rows, in falling order, and the trial's records were judged again.

### Two changes to our own fault tests

Cramped seeds of the simulation now run rounds eagerly, and every third seed and the fault run have tiny thresholds for shuffles. **No check
became looser**: neither change touches the checker, a limit, a question or a seed's draws. A fifth of all seeds keep every default, as do
three of the six that `cargo test` runs. Some coverage did move. No seed has a cramped store together with default rounds, so a standing
top-k is tried mostly on roomy ones. And the fault run no longer has a form with default thresholds, so on real processes only this check
takes a question with thousands of groups through the tree.

## After the change to the rollups' lag

Only the nine-node run of worker faults was repeated: 13,347 acknowledgements and 10,650 answers, none wrong and no batch lost. It failed the
service check again where a replica is left as the sole copy: questions timed out at 3 s. The logs showed rot that the restarted worker had not yet found, while it was called whole.

## The third check

The commit checked is `5345d06`, again by someone who had written none of it. Every run of the second check was repeated, with its limits, timing
and workload unchanged, and six were added. Eight clusters ran at a time, at a load average of up to about 46 on 32 cores. The power losses were not repeated.

**In 22 clusters, 252 faults and 285,262 requests, no answer was wrong, no batch was lost or counted twice, and no check of service failed.** There were
153,217 acknowledgements of 130,250 batches, 104,381 answers (963 partial, 13,530 on PostgreSQL's wire) and 4,465 listings. None of 567,129 estimates missed
its bound, all 533 probes of the interface passed, and the five planted faults were caught. Losing the leader paused service for 0.7 to 1.1 s. Of 1,904
plans, 1,370 had a standing question, 1,081 finished locally, 740 used a rollup and 20 were shuffled.

| promised since | how it was judged, in one run each |
| --- | --- |
| A frozen or cold worker costs little. | One was frozen for 15 s, frozen and thawed by turns, restarted, and wiped. No request failed, and the slowest question took 0.17 s. While it was frozen the p99 was 70 ms, against 66 before. |
| A slow wave keeps what it has. | In two clusters whole partitions stalled for up to 4 s, again and again, while askers gave up after 5 ms to 9 s. 51 answers took longer than a wave may, and all were exact. From 3 s after it had healed, nothing failed. |
| Overload gets 429, and passes. | Nine nodes on two cores carried 123 batches a second, and were offered 369 for 20 s. They saved 116 a second, and refused 4,751 batches, each within 2.2 s. Two questions timed out. The last refusal came within 2.5 s of the end. Every acknowledged batch was listed, and no refused one. |
| A worker is not whole until it has read its disk. | Twice a replica came back with a bit flipped in every file, and both others were wiped the instant that the cluster said `healthy`. Nothing was lost. |
| News that lingers makes no stale answer. | On a quiet cluster 40 questions each followed a save. All counted it, in 5 ms at the median and 43 at most. |
| Coded messages outlast their connections. | 76 were reset under load. Packets could not be reordered or doubled there, so that was not tried. |
| Haste gives up no promise. | Four clients saved at one gateway and at once asked the others, while leaders were killed and paused. One client alone was answered in 2 ms at the median. |
| A gateway that is ready can answer. | After a restart `/readyz` took 0.6 to 1.5 s, and five dashboards then took 0.2 s at most together. Cut off, it said 503. |
| Integers come back from segments. | 480,000 rows of 12 shapes (skewed, mostly zero, at both ends of 64 bits, with NULLs) gave the right count, sum, extremes and distinct count under five filters, before and after that repair. Which coding each took cannot be seen from outside. |
| Four never vote. | Of five voters one was retired. Three were left, one a site, and service went on without each site in turn. |
| A bound parameter is only a value. | 28 texts with quotes, backslashes and comments, in six statements, as text and binary: all 336 were right. |

The flood's 8,107 batches and the table's other special questions are not among the requests counted above.

### The two that failed last time

- **The sole copy is mended.** Left alone after a wipe and after rot, it failed no request, and its slowest answer took 0.18 s.
- **Forced shuffles pass, but narrowly.** With a worker killed, paused or cut off, none failed, and the slowest took 2.8 s of the 3 allowed. Those faults come
  first, while the table is small. Later in the run **38 questions timed out**, ten of them around a wiped worker, where the check demands only that service go on.
  The cause seems to be the shuffle's own cost with such tiny slices: one of them makes about 1,300 calls, and at the end, with 920,000 rows and no fault or other client, such questions took up to 2.8 s.
  So this run shows that their answers are right, and not that a lost worker never fails one.

### What else was found

1. **A short timeout is blamed on the ledger.** With a timeout of 5 or 30 ms, which is less than a tick, 100 questions were told that "this gateway cannot reach
   a majority of the ledger". It could, and no question with 200 ms or more was told so. The 503 is right, and its message misled. It has been reworded.
2. **`/readyz` waits for an attempt at a census, not for a whole one.** With all replicas of a partition frozen, a restarted gateway was ready after 2.1 s.
   That is sensible, but [the operator's page](../../docs/operations.md#monitoring) said more, and has been corrected.

The check was wrong once. A new run of nine nodes demanded a partition with no voter among its replicas, found none, and stopped before that fault. What it
had judged until then was right; its record has no final listing, and is not counted. It now has twelve nodes and three voters.

### Changes to our own tests

**No fault test became looser** since `d62cf63`. The simulation is unchanged, and the fault run only reads a node's peak memory through a shared function, which still
fails if the node has died. The loader's and the benchmark's clients now wait for `/readyz` before they return to a gateway. The fault tests choose their gateways
otherwise, and still ask one that is warming up; but a benchmark's latencies after a gateway's restart are no longer comparable with earlier ones.

- **The tests of shortcuts begin half a second later.** They count all bytes of queries while a question runs, and a gateway's own census, on whole seconds, was
  charged to the question. No budget, fault or check of an answer changed, so this mends the test. It does rest on the census's phase, and questions there no longer begin
  in the same instant as a census. Counting a census's bytes apart would need neither.
- **The feed's test asks for less, as the design now does.** News had to arrive in 50 ms. It must now do so only if someone waits for it, and otherwise in 500 ms.
- The ledger's budget under load was tightened, from 250 to 120 KB/s.

### Power losses, once more

We ran the independent client and checker ourselves against `e404330` on 9 virtual machines. Power was cut during ingest on one, two and all three replicas of a partition, and three
times on all nine. None of 9,050 requests broke a promise, and none of 3,532 batches was lost or counted twice.

## The fourth and fifth checks

The reworded message was a fix, so the whole check was repeated, unchanged, each time by someone who had written none of the code.

| commit | clusters, faults | requests | answers | wrong, lost or counted twice | checks of service |
| --- | --- | --- | --- | --- | --- |
| `e404330` | 22, 252 | 277,168 | 100,576 | none | **one failed** |
| `4e0dbed` | 22, 252 | 269,265 | 98,216 | none | all passed |

**The fourth failed where the third had been narrow.** Six forced shuffles timed out at 3 s while a worker was killed, paused or cut off, and 46 in that whole run. They had been slow before
any fault. Each of their many tiny steps ran at a low priority, on a machine with no core to spare. Brief steps now keep their priority.

In the fifth, none of the 980 questions during those three faults timed out, and the slowest took 1.4 s. Twelve shuffles still did later in that run, with a larger table and under faults that allow it,
two of them around a wiped worker. So a timeout of 3 s is still too short for a shuffle that is forced into slices of 50 KB. No estimate missed its bound in either check, and all 533 probes of the interface passed.

A [fix to the change of voters](../bugs-found.md#by-one-seed-in-ten-thousand) came after the fifth check.

## The sixth check

The commit checked is `818cb7e`, once, by someone who had written none of it. The 22 earlier runs were repeated unchanged, and seven were added. **In 29 clusters, 345 faults and 433,511 requests,
no answer was wrong, no batch was lost or counted twice, and no check of service failed.** There were 216,321 acknowledgements of 183,256 batches and 173,267 answers (1,579 partial). None of 600,270 estimates missed its bound, all 533 probes passed, and the five planted faults were caught.

| promised since | how it was judged, under load and faults |
| --- | --- |
| The store's filters are exact. | 6,671 answers to random filters were right: every type at its ends, constants between two values, NULLs, text and guarded divisions and casts, on fresh batches and segments. |
| Moved windows and shared results change no answer. | 21,013 answers on 9 and 30 nodes were right, while late rows landed in gaps and on edges, and sessions changed gateways. 1,461 with a new start moved no byte, nor did 7,189 of a crowd's. |
| Doubles keep their bits. | 743,672 rows of nearly decimal doubles, −0 and infinities came back as sent. Every NaN becomes the one NaN, by design. |
| A busy worker passes a scan on. | By the logs, about 500 queries went to another replica beside scans of 1.3 s. None failed while a worker was killed, paused or cut off. |
| A change of voters loses nothing. | After a dead voter was replaced, and after the leader retired, all voters or a bare majority were killed, and one came back wiped or from before the change. All were also killed three times during a retirement. Service always returned. |
| Greed kills no node. | 22 statements and 7 batches, 467 times in all: 413 or 429, but for one statement that timed out and one batch that fitted. The peak was 901 MB, with `memory_bytes` of 1 GiB. Five ordinary questions beside them timed out at 3 s. |

**Forced shuffles passed narrowly again, and did worse than in the fifth check**: 23 timed out at 3 s, for 12, and the slowest begun with a worker paused or cut off took 2.7 s, for 1.4. Two of the 23 began just before such a fault,
so the check did not count them. The cause was not found. All other failed requests came with a fault that allows them: a dead gateway, a dark partition, no majority, a full disk, overload, or a timeout meant to be too short.

Not checked: power losses, lost or reordered packets, clocks, windows over a table that is expiring, the new questions on PostgreSQL's wire, a greedy materialized view, and the new SQL after the aggregate.
While it was being written the check was wrong twice: it expected a NaN to keep its sign, and it rounded its own constants to 28 digits.

**Neither changed fault test became looser**, by reading. The fading table's check skips only answers that it skipped before, judges the rest alike, and now fails if it can judge none.
The model of the returning voter keeps every case that must hold, at its depth, with more polls and a stronger claim. Two cases that must fail now search wiped disks only, which leaves fewer ways to fail; the stronger claim leaves more, but each is a real loss.
The arrangements that it skips are new ones in which nobody can campaign. Its thorough search of four to six voters has not been run since it was rewritten.

### On the same commit

- **Power losses.** The independent client and checker ran on 9 virtual machines, with power cut on one, two and all three replicas of a partition and three times on all nine. None of 13,945 requests broke a promise,
  and none of 6,240 batches was lost or counted twice.
- **The simulation** passed seeds 0 to 10,069, and 2,090 seeds of the story in which voters change. `bench --faults` kept every promise.
- **One earlier run of the tests failed**, in the short fault run and in a test of metrics: four queries were refused during a stall of 12 s, and no answer was wrong. It had the lowest priority that Linux has,
  on a machine whose load was 150. We take that for starvation, beyond the fault model's 250 ms between voters, but did not prove it. The tests are unchanged, and passed on a quiet machine.

### Had shuffles become slower?

No. That one part of the check was run four times side by side, twice on `818cb7e` and twice on `9ff5e9c`: 20 and 21 questions timed out, against 23 and 19. But three of the four runs **failed**:

- Both on the older build met [a tie that was settled wrongly](../bugs-found.md#by-comparing-two-builds). The newer had that bug too, and it is mended.
- One on each build failed a check of service, by a forced shuffle that began while a worker was cut off. On the older it timed out at 3 s. On the newer it was still running after 2 s, when the next fault killed all of a partition's replicas,
  and was rightly refused. Neither was mended: a shuffle forced into slices of 50 KB, which loses a source, is too slow for that check to pass every time.

## The seventh check

The whole check was repeated once, unchanged, on `f98d632`, which mends the tie. In 29 clusters, 345 faults and 434,608 requests no answer was wrong, no batch was lost or counted twice, and no estimate missed its bound.
**But it failed**, on the same check of service: two forced shuffles that began in the last 0.6 s of a worker's cut were still running when the next fault killed a partition. One was refused and one timed out at 3 s.

We suspected one long wait, and were half right: [shuffle.md](../shuffle.md#a-shuffle-that-meets-a-lost-worker) tells the two causes and their cures. The check was left as it was.

## The eighth check

The commit checked is `df06155`, once, by someone who had written none of it. The 29 earlier runs were repeated unchanged, and five were added after them. **In 34 clusters, 421 faults and 561,037 requests,
no answer was wrong, no batch was lost or counted twice, and no check of service failed.** There were 270,358 acknowledgements of 228,876 batches and 233,735 answers (2,850 partial). One of 658,869 estimates
missed its bound, where 1% may, and by less than twice. All 533 probes passed, and all 76 planted errors were caught.

**The run that failed last time passed, with room.** While a worker was killed, paused or cut off, the slowest of 950 questions took 0.35 s of the 3 allowed. None timed out in that whole run, where 18 had. That is over HTTP: the readers on PostgreSQL's wire do not record a timeout.

The new runs killed, paused and cut off workers, and killed a gateway, the leader and all replicas of a partition. Four of them were also run on the seventh check's build, to see that the signs of a new path mean something.

- **A shared clock.** Of 6,242 answers about `now() - …`, 5,631 shared their reading, up to 13 at once. Each lay between its request and its reply, and the answer was exact for it. Before, 74 of 9,247 coincided.
- **Widening.** 8,038 answers that differ in a constant were exact. 224 of 281 plans read a wide question that no client had asked; before, none.
- **Rounds.** 139 of 144 plans that rank by an estimate, or by a mean under `HAVING`, merged few groups; before, none. A dear question stood in 7 of 37 plans; before, never. A first asking with a census that was given up moved 2.2 KB, for 5.6.
- **Ties and merged runs.** 274 answers with a `LIMIT` of up to 15,000, nearly all shuffled, gave ties to the smaller keys. The older build got 75 wrong, as its documents allowed. A shuffle took 30 slices, for 216.
- **Spread scans and a backfill.** 586 answers over 6 to 8.6 million rows kept their promises while 2.55 million were backfilled. After a restart a node built its rollup on 3 or 4 threads at once, for 1 or 2.
  A lone scan had 2 or 3, for 1 or 2. No earlier run could have tried this, since their nodes have two cores. That a lexicon's build spreads could not be told apart from the scan beside it.
- **Haste beside a trickle of batches.** Eight clients were answered in 8 ms at the median, and rightly while leaders failed. A slightly older build was as fast, so this does not show that the new rule was needed.

Not checked: power losses, lost or reordered packets, clocks that jump, the new questions on PostgreSQL's wire, a full disk while runs are merged, scans that spread with little memory, and the printing of views.
While it was being written the check was wrong once: a new run waited for its own lock, and judged nothing.

On the same commit, 10,000 seeds of the simulation passed, and 2,000 with changes of voters. We also ran the independent client and checker on 9 virtual machines, and cut the power
during ingest in one site, in two, and three times in all. None of 12,963 requests broke a promise, and none of 5,841 batches was lost or counted twice.

## The ninth check

This one followed the rewriting of the store, the summaries and repair. It had a new client and checker, in Go, which recompute every answer from the rows that were sent.
Its clusters had six or nine processes and two partitions. They took series with NULLs, late batches, replays and rival batches, into tables with views, one of which kept its rows for 30 seconds.

**In 16 clusters and 429 faults, no answer was wrong and no batch was lost or counted twice.** There were 3.0 million batches and 42,866 answers (704 partial), and none of 593,409 estimates missed its bound.
Each of 2,181 transactions took effect whole or not at all. Nodes were killed in 21 merges of sixteen segments or more, 25 shipments and 6 conversions from `54f7501`, and also all at once.
Disks were wiped, restored and mixed with their old files; 543 files were flipped, cut or deleted; and 464 sandboxes were killed.

**But checks of service failed** in three of the six clusters that ran at `b942746` on 32 cores with a load of 400. The ten that ran at `6f5f727`, with a load of 100 to 220, had passed.

- Three clusters were not healthy 75 s after a worker was wiped, restored or replaced. All healed later. In the one that we traced, a shipped segment had arrived within a second and was installed 103 s later.
  It had waited for the node's one lock on compaction, which another shard held while its segment was coded at a low priority.
- In one of the three, four scans of up to 48 million rows did not finish in 10 s. Long scans have a low priority too.

Not checked: power losses, the network, full disks, clocks, latency during faults, `approx_top_k`, and queries on PostgreSQL's wire.

### The tests that were rewritten

| test | what it had lost | now |
| --- | --- | --- |
| the store's oracle | `Status::batches` was unchecked, and `changed` could be anything in a range once a batch had expired | both are checked again |
| forged segments | nothing showed that the forged checksums were still true, and the format marker took a share of the cases | an unchanged forgery must equal its file |
| blocks | integers that span 64 bits, skewed columns, and conditions on doubles, booleans and dates | `extremes.rs`, and the skewed blocks are forged too |
| greedy statements | 44 of the known ones ran only in a benchmark; middle depths of nesting and the six that must be answered were gone | all run against a node |
| a rollup larger than memory | a window that cuts a bucket | it is asked again |

The budgets of density were raised on purpose, and [tiles.md](../tiles.md#what-it-costs) says why. The other changes were as strict as before, or stricter.

## The tenth check

This one followed sealing, saving at a producer's home, and the new planner and caches. It was made on `fe48a9c` by someone who had written none of it, with the client and checker of the ninth.
Those now also cut links, follow `Tallyfold-Home`, send one batch to two nodes at once, replay and list old batches, ask over PostgreSQL's wire, and ask for windows that slide past late rows. An epoch had 24 batches.

**In 10 clusters and 286 faults, no value was wrong and no batch was lost or counted twice.** There were 356,415 batches, of which 27,721 were acknowledged by two nodes at once, and 35,518 replays or rivals, most of them of sealed batches.
Of 136,991 answers, 1,150 were partial and 37,235 had a sliding window. All 3,012 listings were exact, and none of 1.2 million estimates missed its bound. One cluster was carried over from `54f7501` under load.

**The check failed in four ways.**

1. **An answer left out batches without saying so.** A query that was under way while batches were given up began again without them, and its answer did not name them in `given_up`. This happened 24 times, around nine such commands.
2. **A gateway that was cut from the leader alone often got no service at all**, where a pause of about 3 s is promised. Under steady writes, the next quick append cancelled the voter's offer to take over. The fault run never cuts a single link.
3. **A table could not be listed after a partition was rolled back and its losses were given up.** An epoch is closed some time after its last batch, so a backup often has its rows and no manifest. The limit was documented, but it was met in both runs that tried, and no command ends it.
4. **A worker named a home in another site** while its own site's gateway was down.

With 30 ms between sites, the longest wait at another gateway was 0.33 s after the leader was killed, and 0.51 s after it was frozen or cut off. Within seconds of earlier cuts it was up to 1.2 s, and 1.5 s for a leader that could not hear.

The check was wrong twice: it misread the list of lost batches, and it once waited for health without giving up one of its own tables. The first run of the leader's faults printed only 59 of its 163 failures, all of the fourth kind, so it was run again with that kind counted apart.

### Changes to our own tests

**No fault test became looser** between `b942746` and `fe48a9c`.

| test | what changed | judgement |
| --- | --- | --- |
| the fault run's relay | It can delay bytes, and a cut now holds back a reset too. | It is as strict. Without a delay it passes on the same bytes, and a cut is more silent than before. |
| the fault run's check of service | A request that is sent to the struck worker may fail. | It is as strict, since only batches go to a worker, and none did before. |
| `check_gaps` | The count of missing batches may leave out those that have expired. | The fault run still demands the exact count. The fuzzer accepts a range, but only for `as_of` on a table with retention, as the reference now says. |
| the oracle's `/` | A quotient of a numeric and an integer keeps 16 places. | The old oracle was wrong. On 20,000 last microseconds of a bucket it disagreed with exact division 4,629 times, and the new one never does. No other type's division changed. |
| `crowds.rs` | It no longer demands that a wide query be tried and given up. | That mechanism is gone. The budget's factor is the same, but its baseline now has one more condition in each query, and so may be a few bytes larger. |

## The eleventh check

The same person checked removals, transactions, joins, streams and backups as they arrived, and again after the last fixes. The four failures of the tenth check no longer showed.

Six more clients each changed their own rows of three shared tables, by batches, retractions, rival replacements, `DELETE`, `INSERT`, `COPY` and transactions.
Every answer had to show each client's rows in one state that its snapshot allows, and all answers had to agree on the snapshot of each change. They came from 43 queries with rollups, joins, windows and streams, on both protocols.
Rows were also removed from the large tables before each fault. Other clients altered, truncated, dropped and restored tables, raced to copy one log by offsets, and made backups.
The checker caught every planted error, among them a removed row that comes back, half a transaction and a stream that is cut short.

| commit | clusters, faults | batches | answers | removals | transactions of rows | wrong answers | other failures |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `e2d3a39` | 12, 253 | 291,045 | 218,449 | 7,270 | 4,141 | none | none |
| `35218ed` | 6, 74 | 97,519 | 70,653 | 1,944 | 1,077 | none | **one kind, 8 times** |
| `6f25c4b`, the last | 3, 74 | 75,232 | 61,693 | 2,181 | 1,300 | none | none |

In those runs a gateway was killed 48 times as it was sent a `COMMIT`, and 1,163 late retries of removed batches brought nothing back. All 930 long streams that ended well were whole, and 20 broke off with an error.
Thirty-six backups were restored into one node or three and gave the answers of their snapshots, and at least 22 of those restores had been interrupted. No estimate missed its bound. All 1,226 probes of tokens passed on `35218ed`.

**The failure on `35218ed` is not mended.** Other rows that are sent under the identity of a batch which was retracted, and then given up, are answered as a duplicate, where a 409 is promised. Nothing is saved, but the sender is not told so. The operator's page now says this.
The last commit went through only three runs, those with removals, transactions, wiped and old disks, erasure and backups. Giving up, the upgrade from `54f7501`, a cut link and tokens were last run on `35218ed`, and the other runs on `e2d3a39`.

### What was found on the way

1. **Removed rows came back in complete answers** after an old copy of one worker's files was unpacked over its folder. The folder's newer mark of erasure vouched for the old segments, and `system.erasures` said that all was done. It is mended, and that run now passes.
2. **Giving up took no account of retractions.** A late retry brought a retracted batch back, `missing` was too low, and a lost manifest of tombstones left the table unlistable. These are mended but for the cases that
   [the operator's page](../../docs/runbooks.md#giving-up-lost-batches) names. We saw one of those: a retry still brings a batch back if its tombstone was sealed and then destroyed. `given_up` still counts retracted batches, and the check now accepts that, since it is documented.
3. **A dropped table whose batches are destroyed keeps the cluster from being healthy**, and nothing names it. We inferred this from the counts of missing batches, and it is now documented.

A leader that could not hear, a few seconds after other cuts, cost up to 1.4 s in the last such run, and one that was cut off cost 0.9 s. The guarantees give about 0.8 and 0.7 s, and longer on machines that have just been slow.

The search for erased rows is weak evidence. It found none of 4,539 removed texts, but it reads plain bytes, and so found only 12% of the texts that should be there.
Not checked: power losses, full disks, clocks, S3, the Kafka consumer itself, `SERIALIZABLE`, `SET (retention = …)`, regressions, and joins whose small side is large. Half of those six clients' rows could not be judged in partial answers, since an `INSERT` does not say where its rows went.

The check was wrong three times. It misread a backup's manifest, it took partial answers with numbers in `cluster_by` for errors, and it probed tokens with a statement that is refused to everyone.

### Changes to our own tests

**No fault test is looser** at `6f25c4b` than at `fe48a9c`, by reading.

- For a while the fuzzer excused every 410 on a table with removals, even with erasure turned off. It now does so only once an erasure can have begun.
- The simulation's audit of erasure retires members that are dead for good before it waits. That is sound, since an erasure is promised only with all members up, and the story demands health before anyone is retired.
- Its audit of replicas asks only that they agree, where a table has removals. For every other table it still demands the ledger's count of rows.
- The test of a producer's home allows ten replies before the worker is named, since a reply waits only 50 ms for a URL. It still fails if the worker is never named.
- The refusals that were deleted are of statements that now work. A token that may only write can now read the catalog, on purpose, and is still refused every table.

## The twelfth check

On 2 January 2027, while the bugs of `516628f` were being mended, an independent check ran [the history check](../../tests/promises/history.py) against [the list of promises](../../docs/guarantees.md), on fresh seeds.
That list was held against the README and the guarantees of `516628f`. It has all that they promise of data and answers, and leaves out their figures of speed.

There were 30 runs of nine processes, 17 of them with every fault and request: 603 faults, 152,502 confirmed writes and 260,093 recomputed answers. The machine had up to four times more work than cores.
The faults were kills, pauses, cuts, lost packets, power losses, wrong clocks, nodes that come and go, and disks that were empty, old, damaged, full or failing. At the end a partition was destroyed and given up, and two voters forgot together (*amnesia*).
An *upgrade* ran `516628f` under load and faults for about 40 s, killed all nodes, started the new binary on their folders with more kills, and went on with other faults. Its script is not kept.

| commit | seed | kind | voters | faults | writes | answers | breaks, by the numbers below |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `9f74103` | 400988 | all | 3 | 29 | 6,903 | 11,852 | bugs of `516628f` that were not yet mended |
| `9f74103` | 48060 | all | 3 | 29 | 6,490 | 11,746 | the same, and a mistake of the judge |
| `9f74103` | 321586 | all | 3 | 29 | 7,293 | 12,626 | the same, and that mistake |
| `9f74103` | 399015 | upgrade | 6 | 21 | 4,555 | 8,099 | the same, and that mistake |
| `4bf7955` | 369584 | upgrade | 3 | 18 | 4,242 | 7,446 | none |
| `4bf7955` | 376076 | all | 3 | 29 | 6,186 | 9,286 | none |
| `4bf7955` | 183955 | all | 6 | 29 | 7,966 | 14,009 | none |
| `4bf7955` | 407900 | rot | 3 | 5 | 3,653 | 6,796 | none |
| `4bf7955` | 861479 | all | 6 | 30 | 6,790 | 11,572 | none |
| `4bf7955` | 892599 | all | 6 | 30 | 6,959 | 12,463 | none |
| `4bf7955` | 403802 | amnesia | 3 | 4 | 896 | 1,687 | none, but the check took the documented stop of nodes for an exit; see 7 |
| `4bf7955` | 869763 | upgrade | 6 | 16 | 4,134 | 7,067 | **6**; and P27 before the upgrade |
| `c0e5b52` | 870500 | all | 3 | 30 | 8,187 | 13,599 | none |
| `c0e5b52` | 798159 | all | 6 | 30 | 7,836 | 13,419 | **5** |
| `c0e5b52` | 839896 | amnesia | 3 | 3 | 551 | 1,051 | none |
| `c0e5b52` | 945752 | amnesia | 6 | 3 | 458 | 967 | none |
| `c0e5b52` | 478694 | amnesia | 6 | 2 | 434 | 801 | **5** |
| `c0e5b52` | 163904 | all | 3 | 30 | 7,474 | 12,563 | none |
| `c0e5b52` | 293733 | all | 6 | 30 | 8,116 | 12,784 | none |
| `c0e5b52` | 373382 | amnesia | 6 | 2 | 308 | 661 | none |
| `c0e5b52` | 325872 | amnesia | 6 | 2 | 318 | 650 | **5** |
| `c0e5b52` | 3679 | all | 6 | 30 | 7,651 | 13,285 | none |
| `c0e5b52` | 204178 | all | 3 | 30 | 7,493 | 10,953 | **4** |
| `eea13c8` | 577267 | upgrade | 6 | 17 | 4,198 | 7,211 | P27, before the upgrade |
| `eea13c8` | 865569 | all | 6 | 30 | 8,253 | 13,899 | none |
| `eea13c8` | 775393 | all | 6 | 30 | 8,328 | 14,010 | **5** |
| `eea13c8` | 31239 | all | 6 | 30 | 7,067 | 12,236 | none |
| `3909597` | 510406 | all | 3 | 30 | 8,784 | 15,322 | none |
| `3909597` | 181879 | amnesia | 6 | 3 | 517 | 1,023 | none |
| `3909597` | 897824 | amnesia | 6 | 2 | 462 | 1,010 | **6** |

All 43 errors that were planted in the record of seed 293733 were caught.

### What was found

No answer was wrong from `4bf7955` on. The first three bugs were found by scripts aimed at the ledger's new time, and the others by the history check.

1. **An upgrade under fast clocks emptied tables with a retention**, which `516628f` kept. It is [mended](../bugs/ledger/founded-under-fast-clocks.md), and was seen to hold.
2. **A cluster that was founded under fast clocks lost batches at their next jump**, and its first tables refused today's rows. That is mended too, and was seen to hold.
3. **That fix failed if any table had a row from the future**, and a few seconds of slow clocks delayed retention for good. Both have cases and a second fix, and hold on `e7a2692`.
4. **Disks that failed for five seconds cost the past.** The leader gave up retracted batches whose files were only set aside, and `as_of` got a 410 for good. `516628f` did not. It has a case and [a fix](../bugs/ledger/failing-disks-cost-the-past.md), and holds there too.
5. **After `accept-loss`, tables that had had an erasure stayed out of reach.** It has [a fix](../bugs/ledger/accept-loss-after-erasure.md), which only the runs on `3909597` have. In seed 775393 a save also failed for 90 s, for a reason that the check did not record; see [below](#seed-775393).
6. **Twice, six voters were stuck after two had forgotten**, and `accept-loss` failed. A voter with every confirmed entry came to lead, and the four others would not follow it. Nothing was answered wrongly. It was [mended](../bugs/ledger/two-forks-stop-accept-loss.md) only during the thirteenth check.
7. The cluster called itself healthy just after `accept-loss`, before four workers stopped. Those are now stopped first.

Retention stays late until an operator sets the time, if a cluster is founded under slow clocks. And once a batch has expired, a longer retention still refuses older ones. Both fall short of P33 and P9 as they are listed, and are now open bugs: [the first](../bugs/ledger/founded-under-slow-clocks.md) and [the second](../bugs/ledger/expiry-bars-late-rows.md).
These held: replays of expired, retracted and truncated batches after a longer retention; `CREATE` and `ALTER` under fast clocks; two voters that return empty and 400 days ahead; and `set-time` to the years 1 and 9999.

The judge was wrong once. To settle whether a `DELETE` had reached a batch that raced with it, it also counted the rows of that batch's second life, after a give-up. It now counts only the life in question, and demands what it did before.
The check gained two things: the fault `rot`, which flips bits in segments and manifests on all replicas at once, and an operator who accepts the loss after *amnesia*, after which every table is read back.
With every manifest of nine nodes damaged at once, the cluster took 74 s to become healthy; `rot` now damages twenty.

### Changes to our own tests

Every changed line of an existing test was read, up to `29a1fec`. The cases and the judge's demands are unchanged.

Four changes were looser at first, and were made as strict again:

- All stories of the store had come to run without parity, which no node does. They now run with it too, but for two that need damage which it would mend.
- The scrubber's story flipped 200 bits in place of 20. It now does both.
- The story of a leader that is cut off allowed three or six stray copies. It demands three again, and first lets a survey end.
- The test of a transaction that sees its own changes had lost a step. It has that again, and now expects 40001 where the commit would drop a batch that it never saw.

One is looser, as the price of a fix. The budgets of bytes in `density.rs` and in the store's stories leave parity out, and bound it apart. With parity, two would be passed, by 0.6% and 1.2%.

These are as strict as before:

- The ledger's tests count elections by the term of every replica, since anchors of time now add entries too.
- The fading table of the simulation follows the table's limit, which is what the floor was.
- A pause in a test waits until every thread has stopped.
- The fault run allows `in_doubt` only for a `DELETE`, and only where it allowed a 503. It takes `rows_at_most` only where rows may have been deleted, with the same number.
- The fuzzer lets a `DELETE` say through which snapshot it counted, and demands that this lies between the last one acknowledged and its own.
- The tests of lost manifests, of give-ups, of tombstones, of plain views and of retiring an unknown node asserted the bugs themselves, and now assert the mended behaviour.
- The Kafka test under faults compares the tables with the topic, and no longer with what the producer sent. That is the same where the topic repeats nothing.
  The [74 doubled rows](../bugs/tests/kafka-judged-by-the-producer.md) that led to the change were later laid to that producer, which was shown to repeat records although it is idempotent.

### Seed 775393

This is a seed of the history check, which repeats its choices but not its timing, and the record is gone. So **the cause is inferred**, and it is the check's own mistake 9 of [the thirteenth check](#the-thirteenth-check).

The save was one of the ten after `accept-loss`, as commit `a707a23` shows, which began to record their replies. The check sent other rows under the identities of *amnesia*'s batches, and tried each for 90 s until it got a 200.
But such a batch can still reach the voter that was cut off, and then counts, so a 409 is right for good. Seeds 671783 and 610083 later ended in just that way, with their replies recorded.
On `5e3f0b5` the seed was run once more, with six voters and all faults. Every promise held, over 33 faults, 8,814 writes and 15,460 answers, and in three short runs with *amnesia* alone.
In all four the ledger recovered without `accept-loss`, so they say nothing of that save. The simulation's seed of that number passes too.

## The thirteenth check

Later on 2 January 2027 an independent check followed the last fixes, from `b7bce3e` on. [The list of promises](../../docs/guarantees.md) demands word for word what it did when it was saved; only its notes on what the history check covers have grown.
The machine had three to nine times more work than cores. The judge has no list of known bugs, so it excuses none.

The history check gained the requests and faults behind newer bugs:

- backups under faults, whose files are judged like answers (P53), and a restore into another cluster after the give-up, with replays (P54);
- names that are saved and removed, and then sought in every folder once their erasure is done (P32);
- nodes that move to new addresses, a copy of a folder that is started elsewhere while its node is down, and damage to the files of a running node;
- the demand that every answer names an accepted loss.

Runs of the kind *all* have every fault and request. Those with 30 faults are from before these additions. *Amnesia* is `rot` and `amnesia` alone, and *new* is the three new faults and `destroy`.

| commit | seed | kind | voters | faults | writes | answers | breaks, by the numbers below |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `b7bce3e` | 366754 | new | 3 | 10 | 1,452 | 3,042 | none |
| `b7bce3e` | 294576 | all | 6 | 30 | 6,379 | 8,332 | none |
| `b7bce3e` | 138025 | all | 3 | 30 | 6,654 | 8,388 | none |
| `b7bce3e` | 717195 | all | 3 | 30 | 6,569 | 9,081 | none |
| `b7bce3e` | 274626 | all | 3 | 30 | 5,011 | 6,866 | P45, by 7 |
| `b7bce3e` | 10571 | all | 6 | 30 | 5,831 | 7,207 | none |
| `b7bce3e` | 667479 | all | 3 | 21 | 4,070 | 4,392 | **4**; and 8 |
| `b7bce3e` | 746899 | all | 6 | 30 | 4,772 | 5,929 | **3** |
| `b7bce3e` | 302230 | all | 6 | 33 | 7,070 | 9,202 | **3** |
| `ea2d8c7` | 74296 | all | 3 | 33 | 6,808 | 10,326 | none |
| `ea2d8c7` | 565173 | all | 3 | 33 | 7,474 | 11,579 | none but 10 |
| `ea2d8c7` | 214920 | all | 6 | 33 | 7,370 | 8,986 | none |
| `86b87c0` | 998981 | amnesia | 6 | 2 | 170 | 403 | none |
| `86b87c0` | 671783 | amnesia | 3 | 3 | 350 | 654 | none but 9 |
| `86b87c0` | 126350 | amnesia | 3 | 3 | 238 | 488 | none |
| `86b87c0` | 602195 | all | 6 | 7 | 1,968 | 2,290 | **5** |
| `86b87c0` | 913743 | amnesia | 6 | 3 | 190 | 426 | none |
| `86b87c0` | 911624 | amnesia | 6 | 2 | 161 | 390 | none |
| `86b87c0` | 902825 | amnesia | 3 | 2 | 101 | 248 | **6** |
| `86b87c0` | 610083 | amnesia | 3 | 3 | 190 | 477 | none but 9 |
| `86b87c0` | 867456 | amnesia | 6 | 3 | 320 | 599 | none |
| `86b87c0` | 266061 | all | 3 | 33 | 5,630 | 8,149 | none |
| `86b87c0` | 141805 | all | 6 | 33 | 7,176 | 10,089 | none |
| `86b87c0` | 397874 | all | 3 | 33 | 7,478 | 7,490 | none |
| `9416bbc` | 661084 | all | 3 | 33 | 9,516 | 17,222 | P44, by **6** |
| `6c9c916` | 834227 | amnesia, without `rot` | 3 | 1 | 323 | 703 | none |
| `6c9c916` | 25265 | amnesia, without `rot` | 3 | 1 | 380 | 821 | none |
| `6c9c916` | 450360 | amnesia, without `rot` | 3 | 1 | 315 | 695 | none |
| `6c9c916` | 425628 | amnesia, without `rot` | 3 | 1 | 445 | 892 | none |
| `6c9c916` | 194329 | amnesia, without `rot` | 3 | 1 | 251 | 626 | none |
| `6c9c916` | 794354 | all | 3 | 33 | 6,657 | 11,205 | none |
| `6c9c916` | 780574 | all | 6 | 33 | 7,150 | 11,704 | none |
| `6c9c916` | 937474 | all | 3 | 33 | 6,984 | 11,073 | none |
| `6c9c916` | 151808 | all | 6 | 33 | 7,780 | 11,770 | none |

That is 34 runs, 20 of them of the kind *all*: 640 faults, 133,233 confirmed writes and 191,744 recomputed answers. No answer was wrong, and no confirmed data was seen to be lost.
Four more runs on `6c9c916` were stopped before their end, and those begun on `94bb456` were lost unjudged. None of these is counted.
All 45 planted errors were caught in the record of seed 74296. In that of 141805 it was 42 at first, and 45 once the planting was corrected (11). The cases were run whole only on `b7bce3e`.

| other check | commit | seed | result |
| --- | --- | --- | --- |
| all 270 cases | `b7bce3e` | | 263 held. Six open bugs showed, one of them in a second run, since the first could not find its folder. The seventh, `safety/one-token-takes-all-connections`, did not show. And see **1**. |
| `bench --faults`, 8 minutes | `b7bce3e` | 161575 | kept, over 9,939 batches and 6,359 answers |
| `bench --faults`, 9 minutes | `b7bce3e` | 220728 | **2**, once in 12,156 batches and 8,088 answers |
| `bench --differential 600` | `b7bce3e` | 177918 | did not start, since the failed run's folder was in its way |
| `bench --differential 600` | `b7bce3e` | 147749 | kept, over 14,943 batches and 96,946 answers |
| `bench --faults`, 8 minutes | `86b87c0` | 311455 | kept, over 10,961 batches and 7,010 answers |
| `bench --faults`, 7 minutes | `86b87c0` | 250660 | kept, over 11,116 batches and 7,411 answers |

### What was found

1. **One slow clock put the ledger's time back** while another voter restarted, and delayed retention. A later fix had broken an old case, in four runs of five. It is [mended](../bugs/ledger/slow-leader-stops-retention.md).
2. **A replacement that deserved a 409 got a 503**, because its worker had asked a second gateway. It is [mended](../bugs/history/slow-gateway-hides-refusal.md).
3. **Two forks left six voters stuck** after *amnesia*, as in the twelfth check. It is [mended](../bugs/ledger/two-forks-stop-accept-loss.md), and did not show again. In seed 302230 the check also asked only one gateway whether the ledger had forgotten; it now asks all.
4. **Two voters that had moved stayed away** when they came back on disks from before the move. It has [a fix](../bugs/saving/two-old-disks-forget-moves.md), which only the runs on `6c9c916` have.
5. **Manifests that had rotted on all replicas took over 90 s to be made again**, since each round stopped at the first whole one. It is [mended](../bugs/ledger/scattered-manifests-mend-slowly.md), and its case was seen to hold.
6. **After `accept-loss`, two gateways went on saying that the ledger had forgotten**, though the third led. That voter had heard a commit index of the forgotten history and sent it on, and the others skipped entries up to it. It has [a fix](../bugs/ledger/forgotten-commit-skips-entries.md), which only the runs on `6c9c916` have.

The new search of folders also met [a deleted name in a base of deltas](../bugs/store/erasure-crash-keeps-delta-base.md), in [a run of power losses](#the-simulation-and-power-losses-on-one-machine).

The fixes of SQL were attacked, and held. Random queries over tables that share names of columns gave 2,838 looks back after columns were added and renamed, each as before or refused; the same search finds a wrong one on `b7bce3e`.
So were 631 looks back in 90 folders of `516628f`, whose names had passed between tables and views before the upgrade. Of 1,325 statements with expressions that look alike, none differed from PostgreSQL. These scripts are not kept.

The check itself was wrong five times:

7. A sandbox died as it started, in the library that fakes clocks, which could not make its semaphore. That library names it by a process id, and the checks shared those names. Each now has shared memory of its own.
8. The judge took a look back for the newest listing, and so called ten transactions lost that nobody could read any more.
9. It took all ten batches of *amnesia* for forgotten, but the first can still reach the voter that was cut off. Such a batch must now replay as a duplicate, and count.
10. It did not know that the cluster lets go by itself of destroyed batches that had all been removed. Their replays may now be refused like those of other given-up batches, and the record of seed 565173 holds.
11. In the record of seed 141805, one planted error was no error, since its table had not changed, and two found no place.

Somebody else reviewed the changes for 8, 9 and 10.

### Changes to our own tests

Every changed line of an existing test, case or judge was read, from `29a1fec` to `aef9b36`.

One was looser, and was made as strict again: the judge had come to pass over losses of unknown size even where none had been accepted.

These demand the opposite of what they did, or less, as the price of a fix:

- A cluster that has shrunk to one voter now waits for a seed that has left, until its `seeds` are corrected.
- Voters that restart together now wait while six of nine workers are away.
- A file whose first row grows is loaded again only with `--as`, which two tests and a case now pass. A new test demands the refusal without it.
- A partial answer with `ORDER BY` and `LIMIT` must now have the caveat that it had to lack.
- The simulation's fading table is bounded by its floors where a clock was behind and the limit of that snapshot was not seen, since a limit may now fall.
- In the simulation's newest stories, workers may keep the manifests of forgotten epochs, the third of three voters returns before a loss is accepted, and a last read may take its own timeout of 15 s in place of 5.

These are as strict as before:

- The two tests that were expected to fail for two forks now demand the mended behaviour, over many seeds.
- Tests of moving nodes set `has_moved`, and the test of paging has more batches, since entries have shrunk.
- The stories of proofs write their wrong segment by a store that proves nothing, and check that it is there.
- A revoked session may get its error without the columns before it, and a message with a syntax error runs nothing, as in PostgreSQL.
- The loader's tests leave its claims, which have no rows, out of their counts of batches, and one case makes only its first listing stale.
- The Kafka tests' producer has one request in flight, and the simulation waits until its gateway knows the voters.
- `differ.py` asks PostgreSQL a second time where that takes a key of grouping sets for a constant, and counts those apart.

Two changes since `516628f` had not been named, and were judged later by someone who wrote neither:

- `four_voters_become_three_and_stay_so` had a dead voter of three keep its seat. It now demands the opposite, as the price of [a fix](../bugs/ledger/restart-with-one-voter-down.md): the voter stands by, and a spare takes its seat until it is back.
  That is as strict. Each step demands the exact voters, a voter that only lags must still keep its seat, and there are never four.
- The test of a producer's home had come to ignore all of the URL from `/c/` on, where [the cluster's id](../bugs/saving/stale-home-saves-elsewhere.md) now stands. That was looser, and was made as strict again: the worker must name the same whole URL as the gateway, and that URL must take the batch.

## The fourteenth check

On 2 January 2027 an independent check ran the history check on a release build of `36a12ea`, against the same [list of promises](../../docs/guarantees.md). The seeds were drawn at random, and no fault or request was left out.
Three ran at a time, on a machine with two to five times more work than cores. No seed was run twice.

| seed | voters | faults | writes | answers | breaks |
| --- | --- | --- | --- | --- | --- |
| 990257 | 3 | 33 | 8,632 | 14,961 | none |
| 126195 | 6 | 33 | 8,277 | 13,595 | none |
| 342230 | 3 | 33 | 7,529 | 12,233 | P44, by 1 |
| 876545 | 6 | 33 | 6,719 | 10,563 | none |
| 436160 | 3 | 33 | 6,971 | 11,024 | none |
| 961070 | 6 | 33 | 6,107 | 9,586 | none |
| 495373 | 3 | 33 | 7,792 | 13,089 | none |
| 472932 | 6 | 33 | 8,156 | 13,619 | none |
| 105741 | 3 | 33 | 7,747 | 12,507 | none |
| 491154 | 6 | 33 | 7,027 | 11,830 | none |
| 988195 | 3 | 33 | 7,654 | 12,518 | none |
| 218954 | 6 | 33 | 6,381 | 10,475 | none |
| 445821 | 3 | 33 | 7,332 | 11,283 | none; P32 not judged |
| 112829 | 3 | 33 | 7,800 | 14,033 | none; P32 not judged |
| 9383 | 6 | 33 | 7,263 | 12,786 | none; P32 not judged |

That is 15 runs, 8 of them with three voters: 495 faults, 111,387 confirmed writes and 184,102 recomputed answers. No answer was wrong, and no confirmed data was seen to be lost but what the two last faults destroy.
All 45 planted errors were caught in the record of seed 126195. The cases were not run. P32 is not judged where the seed leaves `erase_within_ms` at a day.

### What was found

1. **After *amnesia* and `accept-loss`, one partition stayed out of reach.** All three of its replicas lacked one batch. Two of them were the voters that had gone back, and the third had been cut off.
   The entries of two batches had reached the third voter late, so the ledger still listed them. By all signs one of those had had its only copies on the two replaced disks. To refuse is then right (X6), and the check was wrong to demand an answer without a give-up.
   The record does not name the batch, so **this cause is inferred**. A run that forced that order of events (seed 11) ended in the same way, and `/lost` named just such batches.

The check now gives such a batch up, sends it again, and demands the same answer as before. It does so only if the batch's entry outlived the fault and both voters are replicas of its partition. Any other lost batch is a break.
With that order forced it held (seed 12), and it broke when one of the lost batches was made to look like any other (seed 13). The first six runs above are from before this change. A second reader accepted it, with two doubts. It gave up before asking any query, so now each gateway is asked first. And it trusts `/lost` that the third replica never got a copy, which remains so.

The documents were read against the code, and these statements were corrected:

- Voters that restart together wait for most replicas of each partition, and do go on without a few scattered nodes. `accept-loss` does not end their wait for the other voters.
- A lost manifest of format 3 is made again if the audit has run, or if its seqs can be guessed.
- An erasure begins early when many deletions wait, and retention waits for slow clocks.

### Again, with the day's fixes

Another independent check ran it on a release build of `cacd232`, four at a time, on fresh random seeds with nothing left out. No seed was run twice.

| seed | voters | faults | writes | answers | breaks |
| --- | --- | --- | --- | --- | --- |
| 222999 | 6 | 33 | 7,632 | 12,207 | P20, by 1 |
| 955036 | 6 | 33 | 7,486 | 12,302 | none |
| 218437 | 3 | 33 | 6,907 | 12,328 | none |
| 459896 | 3 | 33 | 6,764 | 11,500 | none |
| 151517 | 6 | 33 | 7,391 | 12,898 | none |
| 499340 | 3 | 33 | 7,073 | 12,134 | none |
| 605720 | 3 | 33 | 7,215 | 12,288 | none |
| 920121 | 6 | 33 | 7,288 | 12,171 | none |

All 45 planted errors were caught in the record of seed 218437. P32 was not judged in 222999 and 499340.

**In 222999 a look back got a 410 during *destroy*, and the check was wrong to call that a break.** All that `spread` had in the destroyed partition had been removed before, so the leader
[let go of it by itself](../bugs/ledger/given-up-counts-removed.md), and logged that. Five seconds later a query at snapshot 109 was told that a loss had removed its batches, which P20 allows.
`is_erasure_far_off` knows of a loss only from the first give-up by an operator, which came a second later. The judge now allows that one message once *destroy* has begun, and still demands that something was removed since the snapshot. A second reader checked that change.

The change that asks each gateway before a give-up was reviewed: it is correct, and no less strict. Against a stub of the cluster, a short answer at any one gateway now breaks the check, and did not before.
It asks nothing before a second give-up while the batches of the first have yet to be sent again. None of the runs above came to such a give-up.

### After the last fixes

A third independent check ran it on a release build of `8ad2d25`, four at a time, on fresh random seeds with nothing left out. No seed was run twice.

| seed | voters | faults | writes | answers | breaks |
| --- | --- | --- | --- | --- | --- |
| 464374 | 3 | 33 | 5,642 | 8,635 | none |
| 758883 | 3 | 33 | 6,540 | 9,785 | none |
| 312056 | 6 | 33 | 5,172 | 8,108 | none |
| 602890 | 6 | 33 | 6,710 | 9,114 | none |

Eight runs were planned. With up to six times more work than cores these took up to twelve minutes, so the other four were not started. P32 was judged in all four. No errors were planted, and the cases were not run.

## The fifteenth check

On 2 January 2027 an independent check ran the history check on a release build of `5e3f0b5`, against the same [list of promises](../../docs/guarantees.md). The seeds were fresh, and no fault or request was left out.
Three ran at a time, on a machine with up to two and a half times more work than cores. No seed was run twice.

### Changes to our own tests

Someone who wrote none of them read every changed or removed line of a test, case or judge from `5e3f0b5` to `635fd7d`, and ran nothing. **None is looser.** No test was dropped, and no time limit, seed or judge was changed.

| test | change | verdict |
| --- | --- | --- |
| `a_sort_spills_and_its_files_go_with_its_process` | It [sorts twice](../bugs/safety/test-of-spills-meets-warm-up.md). | As strict: both answers must be right, and the folder empty within the same time. |
| `a_table_outlives_a_drop_that_is_not_committed` | An error [now comes at the Bind](../bugs/txn/portal-sees-later-writes.md). | As strict: every message is demanded, and a second round fails at an Execute. |
| `a_trimmed_copy_stands_unless_it_is_contradicted_and_unsupported` | Two copies that must stand are now [read twice](../bugs/store/trimming-unchecked.md). | The rule is stricter. All refusals stay, and a new test demands that of a copy that was read once. |
| the test of a producer's home | It demands the whole URL, and uses it. | Stricter. |
| the tests of closed tombstones and of a log file that cannot be opened | They were expected to fail, and must now pass. | Stricter. The second shuts only the file that was there at the restart, runs on its former seed and others, and demands more. |
| `open-bugs.txt` | Two cases have left it, and must hold. One new case has what is left of one of them. | Stricter. |
| the planter | It looks at all of a query's tables, as told below. | As strict. |
| three tests of budgets, and those of eras, fingerprints and `set-aside` | They use new types or shared steps. | The same demands. "All is free" now reads "nothing is reserved". |
| the tests' PostgreSQL client | It reports a row without columns, at which it used to panic. | As strict, since each exchange is compared whole. |

### The runs

| seed | voters | faults | writes | answers | breaks |
| --- | --- | --- | --- | --- | --- |
| 27010201 | 3 | 33 | 7,972 | 14,022 | none |
| 27010202 | 6 | 33 | 7,864 | 13,728 | none |
| 27010203 | 3 | 33 | 7,578 | 13,718 | none |
| 27010204 | 6 | 33 | 7,821 | 14,196 | none |
| 27010205 | 3 | 33 | 8,581 | 14,999 | none |
| 27010206 | 6 | 33 | 7,847 | 13,514 | none |
| 27010207, with `--faults power,power:all,failing-disk` on loop-mounted disks | 6 | 12 | 2,852 | 5,191 | none; P43 and P47 to P50 not judged |

The six whole runs had 198 faults, 47,663 confirmed writes and 84,177 recomputed answers. From 45 to 119 more answers in each could not be judged, mostly since a write had no known outcome. P32 was judged in all seven. The cases were not run.

**Only 44 of 45 planted errors were caught** in the record of seed 27010202. Half a transaction had been planted in an answer over `debits` and `credits`, at a snapshot after a give-up at which the record does not tell the rows of `credits`.
The judge counts such an answer as not judged, and the planter had looked only at a query's first table. It now looks at all of them, and all 45 are caught in the same record. The judge is unchanged. A second reader, who did not write the change, finds the check as strict as before: only the choice of the answer to forge is narrower, by the very condition on which the judge passes an answer over. All 45 errors are still planted, and one that finds no place still fails the run.

### Attacks on late fixes

All were on running processes of the same build.

| fix | attack | result |
| --- | --- | --- |
| `7f89de4`, `efa5e9a` | 12 times, a token was revoked amid its saves, statements, moves of offsets, new tokens and revocations at a gateway that was frozen. Tokens revoked each other and themselves. | Nothing changed after `revoke` had returned, and each 200 was true. |
| the same | 160 revocations by 20 clients, beside saves | All succeeded, and no save took over 0.7 s. |
| the same | A worker and its gateway were frozen amid retractions, and amid saves. | **1** |
| `6bfa3dc`, `8aaa3ce` | 1,629 races of a save with its retraction or with two replacements, at gateways and workers, under 38 pauses and kills of gateways. No reply was spoilt. | None of 1,474 refusals took effect, and all that was confirmed did. |
| `7b404a4` | 500 clients that do not read, half of them with seven forms of query without columns, beside 50 inserts | The peak was 387 MiB with a budget of 512, no query outlived its timeout, and each insert counted. Over the PostgreSQL port: **2** |
| `481b9d4` | 16 times, a segment of format 3 on a lone node had a bit flipped or failed its reads around its first scan, and was then whole again. | Right or refused, and then right without a restart. It is not known that any hit the moment between the two proofs. |
| `582ac29` | A partition was moved off all three replicas, which lost their rows. The voters went back, the loss was accepted, and the workers with rows set aside were killed once more. | All 120 batches were answered and listed within 8 s, and none was called lost. |

1. **A revoked token [still retracted and saved](../bugs/safety/relayed-change-outlasts-revoke.md)** what a worker had handed to its gateway (P59). The documents warned of that, but it was not among the known issues.
2. **A query without columns [gave no rows](../bugs/txn/no-columns-no-rows.md)** over the PostgreSQL port, and no error (P19, P21).

Both are mended, by the check that found them. Their files tell of a second check's attacks on those fixes. On a debug build with them their cases hold, as do the attack with saves and 1,466 more races. The history check was not run on that build.

Two attacks failed to reach their aim at first. One froze the gateway before a lone retraction, which asks for the catalog first, and so held. The other killed three of six voters by mistake, and could then save nothing.

### Again, after the last fixes

Another independent check ran it on a release build of `77d0209`, on eight fresh seeds with nothing left out. Four ran at a time, at a load of 60 to 140 on 32 cores. No run failed, and no seed was run twice.

| seed | voters | faults | writes | answers | breaks |
| --- | --- | --- | --- | --- | --- |
| 27010401 | 3 | 33 | 6,824 | 10,244 | none |
| 27010402 | 6 | 33 | 7,123 | 8,865 | none |
| 27010403 | 3 | 33 | 6,143 | 9,079 | none |
| 27010404 | 6 | 33 | 6,622 | 9,387 | none; P32 not judged |
| 27010405 | 3 | 33 | 6,554 | 10,252 | none |
| 27010406 | 6 | 33 | 7,427 | 10,891 | none |
| 27010407 | 3 | 33 | 6,984 | 9,600 | none; P32 not judged |
| 27010408 | 6 | 33 | 6,811 | 9,063 | none; P32 not judged |

That is 264 faults, 54,488 confirmed writes and 77,381 recomputed answers. From 25 to 134 more answers in each could not be judged. Three seeds drew an `erase_within_ms` of a day, and so could not judge P32.
Two estimates missed their bound, which P14 allows. All 45 errors that were planted in the record of seed 27010403 were caught. The cases were not run.

No log says that holders differ. The folders were searched about every five seconds, and had no file `disputed` and no key directory that belongs to a correction. The ledgers themselves were not read, so a correction
of a table without such a directory could have been missed. All five runs with erasures left files `hearsay`. Two warnings came without a reason for alarm. Their causes were read from the code and not reproduced. [The first](../bugs/store/unconfirmed-copy-taken-for-wrong.md) and [the second](../bugs/store/deleted-log-taken-for-damage.md) have been mended since:

- `a holder may have other rows than were saved` came in each of those five runs, mostly at workers that were filling a shard. It is also logged when no holder confirms a trimmed copy, as when an erasure overtakes a shipment. The batch is then fetched again.
- `a file is damaged, unreadable or gone` named a log four times on a worker whose disk no fault was harming. Upkeep deletes a log's file before it takes it off the list, and the scrubber may look in between. That costs one rewrite of the log.

The same check [attacked the last fixes to audits and disputes](../bugs/store/overtaken-audit-corrects-nothing-wrong.md), and did not break them.

### On the final code

A third independent check ran it on a release build of `fb37035`, on six fresh seeds with nothing left out. All ran at once, at a load of 83 to 285 on 32 cores. No run failed, and no seed was run twice.

| seed | voters | faults | writes | answers | breaks |
| --- | --- | --- | --- | --- | --- |
| 27010701 | 3 | 33 | 7,286 | 11,402 | none |
| 27010702 | 6 | 33 | 6,801 | 9,345 | none |
| 27010703 | 3 | 33 | 7,042 | 10,872 | none |
| 27010704 | 6 | 33 | 7,225 | 9,429 | none |
| 27010705 | 3 | 33 | 6,544 | 9,661 | none |
| 27010706 | 6 | 33 | 6,982 | 10,149 | none |

That is 198 faults, 41,880 confirmed writes and 60,858 recomputed answers. From 25 to 163 more answers in each could not be judged. Each run judged all 48 promises that the check knows, P32 among them.
One estimate missed its bound, which P14 allows. All 45 errors that were planted in the record of seed 27010702 were caught. The cases were not run, and the nodes' logs were not searched for warnings.

These runs are too short for the ten minutes after which an unreadable log file may go. The same check [attacked the last three fixes of that](../bugs/store/late-commit-of-unreadable-copy.md) in stories, and did not break them.

### One fix later

A fourth independent check ran it on a release build of `7c05487`, which [mends one more bug](../bugs/ledger/unseated-leader-taken-for-forgetful.md), on four fresh seeds with nothing left out. All ran at once, at a load of 49 to 178 on 32 cores. No run failed, and no seed was run twice.

| seed | voters | faults | writes | answers | breaks |
| --- | --- | --- | --- | --- | --- |
| 27010801 | 3 | 33 | 6,700 | 10,392 | none |
| 27010802 | 6 | 33 | 6,486 | 8,457 | none |
| 27010803 | 3 | 33 | 6,416 | 9,639 | none |
| 27010804 | 6 | 33 | 7,680 | 11,010 | none |

That is 132 faults, 27,282 confirmed writes and 39,498 recomputed answers. In each, from 35 to 139 more answers could not be judged since a write had no known outcome, nor could 6 to 13 partial ones. Each run judged all 48 promises that the check knows.
No errors were planted, the cases were not run, and the nodes' logs were not searched for warnings. It is not known that any run met the race which that fix mends.

### A search of retirement, give-ups and accepted losses

One more independent check read the code of these at `7c05487`, each beside a second fault, open transactions, removals and expiry. It reproduced each suspicion before mending it.

| found | shown by |
| --- | --- |
| [A worker without its witness answered from forgotten batches](../bugs/ledger/forgotten-rows-outlast-accept-loss.md) after an accepted loss. Of [one such story](../bugs/ledger/only-witness-loses-its-file.md) a part is open. | real processes, and stories |
| [A `DELETE` left rows that it had counted](../bugs/txn/commit-misses-a-give-up.md), and `SERIALIZABLE` committed, across a give-up. | real processes, and stories |
| [An incomplete answer was called complete](../bugs/ledger/removal-overtakes-a-give-up.md) after a removal had overtaken a give-up. | stories |
| [A worker was retired with the last copies](../bugs/saving/retired-with-the-last-copies.md) after an accepted loss. | a story |

It found nothing, by reading alone, in the release of a moved partition, staged rows during a move, the search for lost batches, retries of given-up batches at a gateway that lags, the expiry of losses,
the ledger's time under wrong clocks, and the late changes to compaction, audits and the write log. It ran nothing under wrong clocks or on full disks, and did not read the late changes to the checking of batches or to leases.

### A search of backups, `verify`, leases and failing disks

Another independent check read these at `c432ae1`. It put about 150 queries to `verify` on real processes, and for 36 of them also reversed the answer's rows on their way.

| found | shown by |
| --- | --- |
| [A deleted row came back](../bugs/tools/expiry-during-a-backup.md) after a batch had expired during a backup. | real processes |
| [`verify` called a right `NOT IN` wrong](../bugs/tools/verify-subquery-as-value.md), and could not run subqueries that stand for values. Some forms are now refused. | real processes |
| `verify` [dropped the sign of a zero](../bugs/tools/verify-drops-the-sign-of-zero.md), and [renamed the clock's columns](../bugs/tools/verify-renames-the-clock.md). | real processes |

No reversed answer passed. By reading alone it found nothing in leases and fences under pauses and restarts, in a change of retention during a backup, or in failing writes and syncs of the write log, flushes, the start of a shard,
and the ledger's log and checkpoint. It ran nothing on full or failing disks, and did not read how erasures, repairs and staged transactions meet them.

## The sixteenth check

On 2 January 2027 an independent check ran the history check on a release build of `7c05487`, against the same [list of promises](../../docs/guarantees.md). The seeds were fresh, and no fault or request was left out.
Up to four ran at a time, at a load of up to about 150 on 32 cores. No seed was run twice. The cases were not run, and the nodes' logs were not searched for warnings.

| seed | voters | faults | writes | answers | breaks |
| --- | --- | --- | --- | --- | --- |
| 27010901 | 3 | 33 | 7,249 | 12,189 | none; P32 not judged |
| 27010902 | 6 | 33 | 7,627 | 12,772 | none |
| 27010903 | 3 | 33 | 7,401 | 12,673 | none |
| 27010904 | 6 | 33 | 7,432 | 13,026 | none |
| 27010905 | 3 | 33 | 8,239 | 11,854 | none; P32 not judged |
| 27010906 | 6 | 33 | 7,117 | 12,345 | none |
| 27010913 | 3 | 33 | 8,569 | 13,244 | none |

That is 231 faults, 53,634 confirmed writes and 88,103 recomputed answers. In each, from 37 to 120 more answers could not be judged. The last run had the check's code for tokens, on an open cluster like the others.

### With tokens

Until now the check ran only on open clusters, and so revoked no token. With `--secure` it does the same over TLS, where about half of its clients have a token that could be revoked, and it judges P59 too.
[Further clients](../../tests/promises/historian/clients/tokens.py) make tokens of five kinds, use them at gateways and workers, and revoke them meanwhile. They hold request bodies, sessions, transactions, `COPY`, cursors and streams open across the revocation,
and try old tokens again after later faults. A new fault, `revoke`, freezes or cuts off a site or the leader amid a token's requests. [The judge](../../tests/promises/historian/judge/tokens.py) demands that:

- nothing that is sent after `revoke` has returned is answered or takes effect, and a stream that was held breaks off;
- what a token has changed is the same just after `revoke` has returned, a little later, and at the end;
- a token holds at every node from `create` until someone tries to revoke it, for just its rights and tables;
- its confirmed changes count once, and a statement that is cut short takes effect only if its outcome was called unknown.

| seed | voters | faults | writes | answers | tokens revoked | their requests after that | breaks |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 27010907 | 3 | 35 | 7,239 | 13,329 | 107 | 6,466 | none |
| 27010908 | 6 | 35 | 7,278 | 12,887 | 120 | 6,947 | none; P32 not judged |
| 27010909 | 3 | 35 | 7,614 | 13,344 | 114 | 6,907 | none; P32 not judged |
| 27010910 | 6 | 35 | 7,130 | 11,669 | 127 | 7,339 | **one stream broke off in silence** (P19), by an error of the check |
| 27010911 | 3 | 35 | 7,124 | 11,932 | 126 | 7,461 | none |
| 27010912 | 6 | 35 | 7,131 | 12,304 | 121 | 7,246 | none |
| 27010914 | 6 | 35 | 7,076 | 12,504 | 120 | 7,542 | none |
| 27010915 | 3 | 35 | 6,744 | 12,470 | 116 | 7,703 | none |

That is 280 faults, 57,336 confirmed writes, 100,439 recomputed answers and 951 tokens. No rule for tokens was broken. In each run, from 35 to 120 more answers could not be judged.
Sixteen more errors are planted in a secure cluster's record. All 61 were caught in those of seeds 27010907 and 27010911.

Three short runs had only the fault `revoke`. Two of them were controls, on a build that still has [a bug of revocation](../bugs/safety/relayed-change-outlasts-revoke.md).

| seed | commit | faults | result |
| --- | --- | --- | --- |
| 27010951 | `7c05487` | 1 | nothing broke; 53 of the 61 planted errors were caught in so short a record, all those of tokens among them |
| 27010952 | `5e3f0b5` | 8 | nothing broke, so **the check missed that bug** |
| 27010953 | `5e3f0b5` | 4 | **P59**, as it should be: a retraction at a worker took effect after `revoke` had returned |

Between the last two, the fault gained more senders, and a gateway that freezes before its workers and wakes before them. Seeds 27010907 to 27010909 had the weaker form.

### What was found

1. **A node whose clock is over a year behind [refused its peers' certificates](../bugs/safety/slow-clock-fails-certificates.md).** That was read from the code and shown by a case, and is mended. No secure run drew the offset of 400 days back. The history check was not run on a build with the fix.
2. **The check's slow reader took a cut body for a whole one**, in seed 27010910. A gateway lost power amid an answer of 474 rows, and the reader recorded 61, or about 65,000 bytes. An answer of that size has a `Content-Length`, which Python does not compare when a body is read in pieces.
   The record has no headers, so this was reproduced: with a small socket buffer and a killed gateway, the reader took 65,089 of 476,269 announced bytes for a success. It now records no reply there, as it does when a last chunk is missing.
   A short answer that the gateway ends properly is judged as before. Seeds 27010914 and 27010915 ran with that change.

A second independent check read both changes of the check (`abfd3a2e` and `3f6322d3`), and **found it as strict as before**. On an open cluster the first draws the same random numbers and faults, and no rule, limit or timing is changed or dropped. The two SQLSTATEs that it now names are still refusals that need a reason.
The second was run against a stand-in server. A body with all its announced bytes, of any length, or with its last chunk, still goes to the judge. Only one that HTTP itself shows to be cut is no reply, as it is for every other reader. One that has neither a length nor chunks is still judged.
It also saw that no document said why `pg_get_keywords()`, `pg_proc` and their likes have no rows. [One does now](../../docs/clients.md#system-tables). They were left so, since drivers ask for them, and PostgreSQL's rows would be untrue here.

Slow links, which were behind two recent bugs, are still not among the faults: the kernel that it ran on cannot delay packets. Nor does the check send the statements and protocol messages behind the recent bugs of SQL and portals.

### On `1502e5b`

The check ran once more that day, on a release build of `1502e5b`, with no fault or request left out. Seven ran at a time beside other work, at a load of 70 to 385 on 32 cores. The clusters' folders were in memory.
No seed was run twice, and no limit was changed. Twenty whole runs were planned, and there was time for eleven. The cases were not run.

| seed | voters | secure | faults | writes | answers | breaks |
| --- | --- | --- | --- | --- | --- | --- |
| 27011001 | 3 | no | 33 | 5,701 | 7,905 | none |
| 27011003 | 3 | no | 33 | 5,582 | 7,385 | none |
| 27011004 | 6 | no | 33 | 6,479 | 7,918 | none; the runner's 15 minutes ended while its whole record was judged, so that was judged again |
| 27011006 | 6 | no | 33 | 5,702 | 7,421 | none; P32 not judged |
| 27011007 | 3 | no | 33 | 6,104 | 7,447 | none |
| 27011008 | 6 | yes | 35 | 5,619 | 8,768 | none |
| 27011009 | 3 | no | 33 | 6,355 | 8,874 | **P32**: an erasure was late |
| 27011010 | 6 | no | 33 | 6,390 | 8,869 | none |
| 27011011 | 3 | yes | 35 | 5,439 | 9,045 | none |
| 27011012 | 6 | no | 33 | 5,963 | 8,202 | none |
| 27011013 | 3 | no | 33 | 5,735 | 6,868 | none; P32 not judged |

That is 367 faults, 65,069 confirmed writes and 88,702 recomputed answers. None was lost or wrong. In each run, up to 136 more answers could not be judged since a write had no known outcome.

| seed | what else ran | result |
| --- | --- | --- |
| 27011051 | `--voters 3 --faults power,power:all,failing-disk --seconds 120` | nothing broke, over 10 faults, 1,340 writes and 1,883 answers; P32 not judged |
| 27011052 | `--voters 3 --secure --seconds 120` | nothing broke, over 15 faults, 2,961 writes and 5,780 answers |
| 27011002, 27011005 | whole secure runs | **not judged**: the runner's 15 minutes ended as they restored their backups, before a record was written. Their nodes' logs had no panic or internal error |
| 27011014 | a whole secure run | **not judged**: stopped by hand after about 15 faults, since at its pace it would have ended likewise |

Of the planted errors, all 45 were caught in the record of 27011001, and 61 of 61 in that of 27011008. In the short one of 27011052, 60 were caught and one had no place.

**The late erasure.** Seed 27011009 has an `erase_within_ms` of 9 s, so the check waits 24 s. Those began 5 s after a fault that had emptied the disks of three nodes, and the load was 385 as they ended.
The erasure was moving: `erased_through` rose after 15 s, and then `waiting_for` shrank from eight or nine nodes to one, in all tables but one. That was the ledger's leader, one of the three that had been emptied.
`system.erasures` never said too early that it was done, as far as the record shows, and all was done when the check next asked, 107 s later. The folders were not searched in this run.
The likely cause is the starved machine, where [the promise's condition](../../docs/guarantees.md), that a third of the time suffices to rewrite the files, would not hold. **That is not proven**: the logs do not time the rewrites.
For diagnosis the seed was later repeated at a load of about 60. Nothing broke then, over 33 faults, 8,551 writes and 16,204 answers. A seed does not repeat the timing, so that does not undo the break.

On `e53d776`, seeds 27011061 and 27011062 broke nothing, over 33 faults each, 7,943 and 8,679 writes, and 14,901 and 14,945 answers.

## The seventeenth check

On 2 January 2027 an independent check ran the history check on a release build of `9f05976`, against the same [list of promises](../../docs/guarantees.md). The seeds were fresh, no fault or request was left out, and no limit was changed.
Up to four ran at a time beside other work, on 32 cores. The last seed ran twice, side by side, to time the additions below. The cases were not run, and the nodes' logs were not searched for warnings.

| seed | voters | secure | with the additions | load: mean, peak | seconds of faults | faults | writes | answers | breaks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 27012001 | 3 | no | no | 106, 155 | 329 | 33 | 7,143 | 10,922 | none |
| 27012002 | 6 | no | no | 108, 155 | 301 | 33 | 6,141 | 9,267 | none; P32 not judged |
| 27012003 | 3 | yes | no | 106, 155 | 435 | 35 | 7,095 | 12,608 | none |
| 27012004 | 6 | yes | no | 112, 157 | 458 | 35 | 7,393 | 13,070 | none |
| 27012005 | 3 | yes | no | 115, 157 | 435 | 35 | 6,108 | 11,157 | none; P32 not judged |
| 27012006 | 6 | no | no | 115, 157 | 291 | 33 | 6,218 | 9,581 | none; P32 not judged |
| 27012007 | 3 | no | yes | 158, 214 | 394 | 33 | 7,546 | 10,789 | none |
| 27012008 | 6 | yes | yes | 148, 214 | 484 | 35 | 6,614 | 10,317 | none; P32 not judged |
| 27012009 | 3 | yes | yes | 150, 214 | 555 | 35 | 7,126 | 11,697 | none; P32 not judged |
| 27012010 | 6 | yes | yes | 115, 146 | 609 | 35 | 7,752 | 13,329 | none |
| 27012011 | 3 | no | yes | 129, 146 | 403 | 33 | 6,910 | 9,648 | none |
| 27012012 | 6 | no | yes | 119, 146 | 360 | 33 | 6,983 | 9,300 | none; P32 not judged |
| 27012013 | 3 | no | no | 64, 87 | 253 | 33 | 7,497 | 13,250 | none |
| 27012013 | 3 | no | yes | 65, 87 | 252 | 33 | 7,406 | 12,829 | none |

That is 474 faults, 97,932 confirmed writes and 157,764 recomputed answers. **No promise was broken**, and no erasure was late. In each run, from 40 to 158 more answers could not be judged.
All 61 planted errors were caught in the record of 27012003, and with two new ones all 63 in that of 27012008.

| seed | `--faults` | result |
| --- | --- | --- |
| 27012051 | `power,power:all,failing-disk`, on loop-mounted disks, with six voters | nothing broke, over 9 faults, 1,250 writes and 1,955 answers |
| 27012052 | `failing-reads,kill-sandboxes,kill:gateway,destroy`, secure | nothing broke, over 6 faults, 1,019 writes and 2,442 answers |
| 27012053 | `failing-reads,destroy`, **as a control on `5e3f0b5`** | **P21, P36, P39 and P49**, as it should be, over 4 faults, 1,383 writes and 3,599 answers |
| 27012054 | `failing-reads,failing-reads:leader,failing-reads:gateway,kill:partition`, with six voters | nothing broke, over 17 faults, 4,062 writes and 7,044 answers |
| 27012055 | `failing-reads,failing-reads:leader,power,old-disk,lag,destroy` | nothing broke, over 18 faults, 4,018 writes and 6,640 answers |

### What was added

These kinds of request and fault were behind recent bugs, and the check lacked them. No rule was changed or dropped, and CI runs none of this.

| added | behind | on `5e3f0b5` |
| --- | --- | --- |
| A tenth, half or all of one node's reads fail. A usual run has that during `kill-sandboxes`; the fault `failing-reads` also restarts the node meanwhile. | [sound copies that were let go](../bugs/store/flaky-read-taken-for-damage.md) | nothing broke in three such faults |
| [Portals, cursors and binary parameters](../../tests/promises/historian/clients/wire.py), by hand on the wire | [later writes](../bugs/txn/portal-sees-later-writes.md), [rolled-back rows](../bugs/txn/portal-outlives-rollback.md), [misread bytes](../bugs/txn/binary-parameter-read-as-text.md), [skipped rows](../bugs/txn/cursor-skips-rows.md) | the first three were caught. The cursor had too few rows; with more, and run by itself, it shows that bug too. Seeds 27012052 to 27012054 had the weaker form |
| A `SERIALIZABLE` transaction stays open across the give-up | [a commit that missed one](../bugs/txn/commit-misses-a-give-up.md) | caught |
| [Two loads at once](../../tests/promises/historian/clients/tools.py) of a growing file, some of them killed; and `verify` | the bugs of both tools | nothing broke |

Side by side, the faults took 253 s without the additions and 252 s with them. The other runs with them took longer than those without, mostly at a higher load: 27012010 used 831 of the runner's 900 s.

Still not among the faults and requests: slow links, rows that are wrong under true checksums, folders from before the upgrade, a batch that expires during a backup, Kafka, odd headers of a body, the end mark of `COPY`, and the statements behind the bugs of SQL.

## The eighteenth check

On 2 January 2027 an independent check ran the history check on a release build of `1f79756`, against the same [list of promises](../../docs/guarantees.md). The seeds were fresh, no fault or request was left out, and no seed was run twice.
Up to five ran at a time beside other work, on 32 cores. The cases were not run, and the nodes' logs were not searched for warnings.

| seed | voters | secure | load: mean, peak | seconds of faults | faults | writes | answers | breaks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 27013001 | 3 | no | 122, 163 | 335 | 33 | 7,166 | 11,151 | none; P32 not judged |
| 27013002 | 6 | no | 122, 163 | 310 | 33 | 6,788 | 10,952 | none |
| 27013003 | 3 | yes | 118, 163 | 469 | 35 | 6,837 | 12,396 | none |
| 27013004 | 6 | yes | 115, 163 | 551 | 35 | 8,390 | 14,478 | none |
| 27013006 | 6 | yes | 122, 163 | 439 | 35 | 6,518 | 11,819 | none |
| 27013007 | 3 | yes | 146, 218 | 503 | 35 | 7,202 | 12,822 | none |
| 27013008 | 6 | no | 147, 218 | 309 | 33 | 7,444 | 11,727 | none; P32 not judged |
| 27013009 | 3 | no | 159, 218 | 346 | 33 | 6,476 | 10,057 | none |
| 27013010 | 6 | yes | 152, 218 | 595 | 35 | 6,533 | 10,708 | none |
| 27013011 | 3 | no | 164, 218 | 398 | 33 | 6,304 | 8,965 | none |

That is 340 faults, 69,658 confirmed writes and 115,075 recomputed answers. **No promise was broken.** In each run, from 17 to 166 more answers could not be judged.
Where P32 was not judged, the seed had drawn an `erase_within_ms` of a day. All 63 planted errors were caught in the record of 27013003.

Seed 27013005 cut the power, with `--voters 3 --faults power,power:all,failing-disk --seconds 120`, at a mean load of 92. Nothing broke, over 11 faults, 2,057 writes and 3,091 answers; P32, P43 and P47 to P50 were not judged.

The check has not changed since the seventeenth's additions, and still lacks what is listed there. So it says little of the latest fixes of SQL, windows and large rows.

## Generated statements and shapes, on fresh seeds

On 2 January 2027, [differ.py](../../tests/promises/differ.py) and [shapes.py](../../tests/promises/shapes.py) ran on release builds, with nothing left out. Each seed of the first ran for 120 s.
Statements that PostgreSQL itself rejects are not counted.

| commit | seeds of `differ.py` | agree | refused | differ |
| --- | --- | --- | --- | --- |
| `b7bce3e` | 710100–11, 710200–11, 710300–11 | 256,856 | 73,779 | **3** |
| `86b87c0` | 811100–11, 811200–11, 811300–11, 811400–11 | 324,483 | 93,430 | 0 |
| `d61db17` | 27010501–40 | 175,639 | 49,616 | 0 |
| `7c05487`, with the same SQL | 27010541–46 | 31,511 | 8,996 | 0 |
| `1502e5b` | 27011101–60 | 215,194 | 60,716 | **1** |

| commit | seeds of `shapes.py` | pass | fail |
| --- | --- | --- | --- |
| `b7bce3e` | 720100–19, 720200–19 | 40 | 0 |
| `86b87c0` | 822100–09, and so on to 822600–09 | 60 | 0 |
| `8c763dd` | 932100–09, side by side; one after another they had not ended within the runner's 15 minutes | 10 | 0 |
| `d61db17` | 27010601–20 | 20 | 0 |
| `1502e5b` | 27011201–60, 27011301–24 | 82 | **2** |

Seed 710202 met [an internal error](../bugs/sql/lookup-at-the-gateway.md), and 710210 [a constant key of a `CUBE`](../bugs/sql/rollup-of-a-constant.md). Both forms are refused now.
In 710306 it was PostgreSQL that [dropped a total's row](suspicions-queries.md#a-search-by-hand). So `differ.py` now asks it a second time where a statement with grouping sets differs, with the keys hidden in a function, and counts
those that then agree apart. An independent check accepted that change, and no statement on `86b87c0` needed it. One fix is later than that commit, of `+k` and `COLLATE`, which `differ.py` does not write.

In 27011147, two keys of a `CUBE` were one column of a subquery under two names, and PostgreSQL lost a group. With an `OFFSET 0` in that subquery, which changes no meaning, it gives Tallyfold's rows.
An independent reader agreed that the error is PostgreSQL's. The check is unchanged. Seed 27011302 of `shapes.py` had 830 right answers, and failed on [a line of a log](../bugs/store/shipped-segment-called-damaged.md).
Seed 27011312 did not end within the runner's 15 minutes. Both pass on `e53d776`, which mends that line.

## The simulation, and power losses on one machine

On 2 January 2027 the simulation gained [offsets, `TRUNCATE` and streamed rows](../../crates/simulation/src/tailing/mod.rs) and [wrong clocks](../../crates/simulation/src/clocks.rs) from seed 5,000,000 on, and
[voters that go back together](../../crates/simulation/src/forgetting.rs) from 6,000,000 on. Seeds 1, 1000000, 2000001, 3001254 and 4000000 gave the same history, byte for byte, before and after the first two were added.
Fifteen errors that are planted in the new clients' record are all caught. None was planted in the nodes, nor for the check that retention is never early. The new clients ask for no partial answers.

A `+` is a commit with the fixes and stories that were to follow it. The machine had up to ten times more work than cores.
Runs that were stopped count only as far as they had reported.

| commit | first seed | seeds | failed, by the numbers below |
| --- | --- | --- | --- |
| `b7bce3e` | 100000, 1100000, 2100000, 3100000 | 200 each | none |
| `b7bce3e` | 4100000 | 200 | 4100068 (**2**), 4100012 (a) |
| `b7bce3e`+ | 5000000 | 40 | 5000017 (**1**), seven (b) |
| `6b399fb`+ | 5000000 | 300 | none |
| `6b399fb`+ | 6000000 | 40 | eight (**3**), five (c) |
| `9f1b564`, nearly | 4200000 | 120 | none |
| `9f1b564`, nearly | 6000000 | 120 | thirteen (c), 6000112 (d) |
| `9f1b564`, nearly | 7000000 | 80 | fourteen (d) |
| `86b87c0`+ | 200000, 6100000 | 100 each | none |
| `86b87c0`+ | 5100000 | 50 | none |
| `86b87c0`+ | 1200000 | 100 | 1200087 (**6**) |
| `86b87c0`+ | 4300000 | 100, and some more | 4300107, 4300112 (**7**) |
| `86b87c0`+ | 7000000 | 80 | 7000047, 7000057 (**4**), 7000062 (**5**) |
| `76c968a` | 300000, 350000, 400000 | 350 each | none |
| `76c968a` | 1300000, 1350000 | 275 each | 1300087, 1300135, 1350142 (**6**) |
| `76c968a` | 2300000; 3300000; 5200000 | 70; 120; 140 | none |
| `76c968a` | 7100000 | 260 | 7100057 (e) |
| `679c621`+ | 500000; 1400000; 4400000; 5300000; 6200000 | 50; 25; 25; 20; 40 | none |
| `ab8b054`, with the fix of `6f935b5` | 600000; 1500000; 4500000; 6300000 | 80; 60; 50; 70 | none |
| `ab8b054`, with the fix of `6f935b5` | 7200000 | 60 | 7200043 (**8**) |
| `6f70a2d` | 850000, and so on to 7850000 | 360 in all | none |
| `cacd232` | 860000, and so on to 7860000 | 760 in all | none |
| `8ad2d25` | 870000, and so on to 7870000; 3001254; 7200043 | 800 in all; 1; 1 | none |
| `5e3f0b5` | 900000, and so on to 7900000; 910000, 1910000 and 2910000 | 920 in all | none |
| `8278d40` | 920000, likewise | 440 in all | none |
| `abca7aa` | 930000 and 940000, likewise | 1,350 in all | none |
| `635fd7d` | 950000, likewise | 930 in all | none |
| `d61db17` | 960000, likewise | 500 in all | none |
| `fb37035` | 970000, likewise | 1,530 in all | none |
| `7c05487` | 980000, likewise | 10,180 in all | none |
| `1502e5b` | 800000 and 810000, likewise | 5,920 in all | none |
| `1502e5b` | 700000, likewise | 1,990 in all | none |
| `573b8af` | 600000, likewise | 1,290 in all | none |
| `1f79756` | 500000, likewise | 2,170 in all | none |

1. **A distinct count was one too high**, when [an erasure overtook a look back](../bugs/query/look-back-trusts-later-census.md).
2. [A refusal was called uncertain](../bugs/ledger/refusal-doubted-beside-resends.md) because of another request.
3. The bugs that were then open: [stale answers while witnesses were away](../bugs/ledger/late-witness-is-overruled.md), and [a ledger that stayed stopped](../bugs/ledger/two-forks-stop-accept-loss.md).
4. [A forgotten leap outranked an accepted loss](../bugs/ledger/forgotten-leap-outranks-a-loss.md), and nothing was served.
5. [A voter never caught up](../bugs/ledger/forgotten-lives-keep-a-voter-out.md) after a loss.
6. **One voter's lost disk stopped the ledger for good**, by [a floor that no voter held](../bugs/ledger/floor-that-no-voter-holds.md).
7. [Queries failed as the lease grew short again](../bugs/ledger/lease-change-fails-queries.md).
8. A partition was not served after a loss that undid its move. Workers [deleted the manifests of rows that they had set aside](../bugs/ledger/manifests-of-rows-set-aside.md), and they
   [gave those rows to no other replica](../bugs/store/rows-set-aside-off-the-replicas.md).

Each seed of the first seven passes on a build with its fix, though other changes may have altered its course. The stories themselves were wrong five times:

- (a) One asked a gateway for the voters while its replica restarted. It now waits until that knows them.
- (b) One sent an `INSERT` through a door that does not carry it out.
- (c) One had two of three voters accept a loss without the third, which [they cannot](../../docs/guarantees.md#limits). The third now returns first, with an empty ledger.
- (d) The audit demanded equal folders of manifests after an accepted loss. A worker keeps those of forgotten epochs for a while, and the audit now passes over exactly those files.
- (e) The last reads had a timeout of 15 s, and were cut off after 5. A window in tiny slices took 6.6 s. They now have their timeout.

Power was cut on loop-mounted ext4 images, which were shut down without a flush: `history.py --faults power,power:all,failing-disk --seconds 120`. There was no control with an `fsync` that does nothing.

| commit | seed | voters | faults | writes | answers | breaks |
| --- | --- | --- | --- | --- | --- | --- |
| `b7bce3e` | 730001 | 6 | 13 | 2,141 | 4,044 | none |
| `86b87c0` | 730002 | 3 | 8 | 1,288 | 2,383 | **P32**: an erasure was called done while a deleted name was in one worker's `delta-bases.1`. It has [a fix](../bugs/store/bases-outlive-their-shard.md). No write was lost. |

## The last runs

| commit | what ran | result |
| --- | --- | --- |
| `8c763dd` | all the cases | 310 of 314 hold, and the others are in `open-bugs.txt` |
| `8ad2d25` | `bench --differential 600 --seed 940003` | every promise kept, over 75 faults and 87,936 answers |
| `8ad2d25` | `bench --faults --seconds 600 --seed 940001` | stopped in its first fault, since the seconds are for each of 28 |
| `8c763dd` | `bench --faults --seconds 22 --seed 940001` | **failed**: 36 [renames were refused](../bugs/sql/renames-wear-out-a-view.md), which has since been mended. Nothing else broke, over 69,304 batches and 50,324 answers |
| `77d0209` | the same, once that was mended | every promise kept, over 28 faults, 67,578 batches and 44,752 answers, at a load of up to 200 |
| `8278d40` | all the cases | 316 of 320 hold, and the others are in `open-bugs.txt` |
| `8278d40` | the steps of `.ci/run` | **one test failed**, by [a race of its own](../bugs/safety/test-of-spills-meets-warm-up.md) |
| `635fd7d` | the steps of `.ci/run` | all passed, at a load of up to 285 |
| `d61db17` | `bench --differential 600 --seed 940005` | **failed** in its 42nd fault: a gateway [took an unseated leader for one that had forgotten](../bugs/ledger/unseated-leader-taken-for-forgetful.md), which has since been mended. None of 80,774 answers was wrong |
| `fb37035` | all the cases | 317 of 321 hold, and the others are in `open-bugs.txt` |
| `7c05487` | all the cases | the same |
| `7c05487` | `bench --differential 600 --seed 940005` | every promise kept, over 75 faults and 214,809 answers |
| `16641fd` | `.ci/run` | passed on one machine. On another **the ledger's storm failed**, by [a late request](../bugs/ledger/late-request-fences-a-writer.md), which has since been mended |
| `c432ae1` | `.ci/run` | all passed |
| `1502e5b` | all the cases | 320 of 324 hold, and the others are in `open-bugs.txt` |
| `1502e5b` | `bench --faults --seconds 22 --seed 940007` | every promise kept, over 28 faults, 63,507 batches and 39,355 answers |
| `1502e5b` | `bench --differential 600 --seed 940008` | every promise kept, over 75 faults and 141,946 answers |
| `9f05976` | `.ci/run` | passed on two machines |
| `2b26b7b` | `.ci/run` | all passed |
| `7bf3473` | all the cases | 320 of 325 hold, and the others are in `open-bugs.txt` |
| `1f79756` | `.ci/run` | all passed, at a load of up to 218 |
| `1f79756` | `bench --faults --seconds 22 --seed 950007` | every promise kept, over 28 faults, 63,976 batches and 41,123 answers |
| `1f79756` | `bench --differential 600 --seed 950008` | every promise kept, over 75 faults and 146,554 answers |
| `1f79756` | `differ.py`, seeds 27013101 to 27013132 | 116,254 statements agree, 32,630 are refused, and none differs |
| `1f79756` | `shapes.py`, seeds 27013201 to 27013224 | 23 pass. **27013215 failed** on [a refused `ROLLUP`](../bugs/sql/rollup-in-local-time.md), which has since been mended. Three more were stopped unfinished |

`bench --greedy 200 --seed 2296757753` had failed twice on timing, at a load of 50 to 300. It was run once more, on `5e3f0b5`, at a raised priority, and **passed**.
The machine of 32 cores was quiet only at its start: the load was 5 then, and between 19 and 95 afterwards, with a median of 67.
Over its 259 statements the slowest ended after 1,046 ms, the slowest acknowledgement took 154 ms and the slowest dashboard 127 ms. The largest peak was 632 MiB, of 640 that are allowed.

With [the smaller shares](../bugs/safety/budgets-add-up-to-more.md), whose file has two more runs that failed under load, that seed ran as follows.

| commit | load | result |
| --- | --- | --- |
| `c432ae1` | about 30, beside `.ci/run` | **failed** for 4 of 259 statements: a batch waited 259 ms of 250, and three times the nodes used 0.8 to 0.9 cores afterwards, where 0.8 are allowed and the bystanders alone take about 0.5 |
| `910ab17` | 5 to 8 | **passed**: at most 1,043 ms for a statement, 113 ms for an acknowledgement, 139 ms for a dashboard, 548 MiB and 0.7 cores |
| `7c05487`, with the former shares, beside that run | the same | **failed** for one statement, after which the nodes used 1.5 cores. That was not traced |
| `53097fe` | about 3 to 10, beside a build on six cores | **failed** for 2 of 259 statements, after which the nodes used just over the 0.8 cores that are allowed. That was not traced, and the run was not repeated. Otherwise at most 1,054 ms for a statement, 83 ms for an acknowledgement, 140 ms for a dashboard and 544 MiB |

## Faults, after the move to format 5

This check covers the changes since `febcaf38`. Its author wrote none of them.

### What they promise

| promise | how it was judged |
| --- | --- |
| A follower that votes acknowledges nothing that it has not synced (P1). | the new fault `held-syncs` |
| Earlier folders open whole, also if the migration is killed or loses power; a whole old folder that is put back is migrated again (P52, P65). | the new `--upgrade-from`, and `old-disk` after it; only from `febcaf38` |
| A release refuses a folder that it does not know (P52). | `upgrades/earlier-release-runs-amid-a-migration` |
| A throttled leader hands over within seconds, and the others serve (P46). | the new fault `slow`; in seed 830771 it had handed over four times of four |
| Workers are promoted, votes move from a dead site, and no command lets half of the voters or fewer go on. | histories that are founded with three voters; the new fault `long-cut`. They judge answers and service, not who votes. |
| A ledger that has forgotten gives no answer, and `accept-loss` ends that (P43). | `amnesia` |
| Trimmed batches stay right through erasures that two replicas agree on, and erased names leave all folders (P28, P29, P32). | every history with a short `erase_within_ms` |
| The new types for tombstones, losses and cached results change no answer (P16, P17, P28, P31, P49). | the histories from `be762897` on |
| Backups have one snapshot, and restores keep identities (P53, P54). | the histories, but not for the table whose columns change |
| After a joint restart the ledger waits for an absent site, and says so. | only by reading the tests |
| A cut-off gateway refuses within seconds; erasures go on without a replaced worker; no hash of an erased key is left; a wrong value under a good checksum is found. | not judged here; the authors' cases cover them |

### The new faults

- **`upgrade`.** The history begins on the earlier binary, with its tools. The leader or a site may be cut off first, so that the logs differ. All nodes are killed or lose power, and start on the new binary.
  Most then die at their n-th sync, up to twelve times, and half of those deaths also lose what was not synced. Some starts meet a full disk or failing reads. The clients never stop.
- **`held-syncs`** delays the syncs of some files and not of others. Then only the leader syncs its log, the others vote, the power fails, and the leader's disk may be lost.
  Its first version picked files at random, which seldom holds both followers' logs and not their votes. Seeds 820117 and 830771 ran with that.
- **`slow`** lets nodes run a tenth of the time, or delays each of their syncs by 300 ms.
- **`long-cut`** cuts a site off for 70 s, restarts it, and keeps sending it `accept-loss`. In seed 850911 all 18 such commands were refused. It runs only if named, and has no planted error.

Six new planted errors were all caught, in the records of 820117 and 830771. The better evidence is real: `held-syncs` loses a confirmed batch on `febcaf38`, and none with the same seed on `be762897`.

### Runs

The machine had 32 cores. The load is that at the start and at the end. One more start of seed 820117 failed at once, by a mistake in the new code of the check.

| commit | seed | options | load | faults | writes | answers | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `e5906c52` | 810231 |  | 94, 141 | 33 | 6,789 | 9,121 | none; P32 not judged |
| `e5906c52` | 810452 | `--secure` | 94, 89 | 35 | 8,065 | 12,387 | **P32**: an erasure was late (4 below) |
| `e5906c52` | 820117 | `--upgrade-from febcaf38 --upgrade-after 30 --seconds 50 --faults kill,slow,held-syncs,old-disk` | 104, 115 | 6 | 1,551 | 2,295 | none |
| `e5906c52` | 820342 | `--secure --upgrade-from febcaf38 --upgrade-after 70 --seconds 60 --faults kill,lag,damaged-disk,old-files,old-disk,two-old-disks,slow,rot,destroy,amnesia` | 88, 133 | 8 | 1,527 | 3,229 | **P45**, and so P32: a node did not start (2 below) |
| `e5906c52` | 820563 | `--nodes 4 --upgrade-from febcaf38 --upgrade-after 25 --seconds 10 --faults none` | 199, 143 | 1 | 1,214 | 2,116 | none; P32 not judged |
| `e5906c52` | 830771 | `--seconds 240 --faults power,power:all,held-syncs,slow,slow:leader` | 146, 105 | 12 | 2,434 | 3,597 | none |
| `febcaf38` | 840118 | `--nodes 3 --seconds 150 --faults held-syncs --without backups` | 120, 93 | 11 | 1,787 | 3,493 | **a confirmed batch is lost**, as that release is known to allow |
| `be762897` | 840118 | `--nodes 3 --seconds 240 --faults held-syncs --without backups` | 126, 97 | 14 | 2,924 | 4,450 | none |
| `be762897` | 820784 | `--upgrade-from febcaf38 --upgrade-after 70 --seconds 100 --faults kill,lag,old-disk,cut,slow,destroy,amnesia --set erase_within_ms=9000 --set epoch_batches=4` | 86, 72 | 17 | 4,233 | 6,590 | none |
| `be762897` | 850911 | `--nodes 3 --seconds 150 --faults long-cut,power:all` | 86, 147 | 3 | 2,174 | 3,897 | none; P32 not judged |
| `be762897` | 850346 | `--nodes 6 --upgrade-from febcaf38 --upgrade-after 20 --seconds 130 --faults long-cut,membership` | 110, 78 | 6 | 3,668 | 8,651 | none |
| `d8c44dd7` | 810673 | `--secure --set erase_within_ms=3000` | 53, 71 | 38 | 8,603 | 16,318 | none |
| `d8c44dd7` | 830994 | `--nodes 5 --seconds 150 --faults power,power:all,held-syncs,failing-disk --upgrade-from febcaf38 --upgrade-after 15` | 53, 59 | 18 | 3,290 | 5,864 | none |
| `e026fff2` | 860127 | `--upgrade-from febcaf38 --upgrade-after 30` | 86, 47 | 40 | 9,189 | 14,457 | **P45**, by a mistake of the check (below) |
| `e026fff2` | 860238 | `--secure --seconds 270` | 68, 89 | 19 | 4,281 | 8,326 | **P32**: an erasure was late (5 below) |
| `e026fff2` | 860349 | `--seconds 90 --faults power,power:all,held-syncs,failing-disk,failing-reads` | 86, 56 | 10 | 2,557 | 4,774 | none |
| `e026fff2` | 860450 |  | 57, 38 | 36 | 7,729 | 12,633 | none |
| `e026fff2` | 860127 | `--upgrade-from febcaf38 --upgrade-after 30 --seconds 1 --without destroy,amnesia` | 37, 11 | 5 | 1,653 | 3,241 | none |

Four small clusters were also upgraded to `e5906c52` and compared: with given-up batches, with lost ones, with a dead worker that had been replaced, and with two emptied disks. All gave the right replies.

### What broke

The cases are in `tests/promises/upgrades/`. They need `EARLIER`, the binary of `febcaf38`, so they are not among those that `run` picks by itself.

1. **The earlier release ran on folders in the midst of their migration** (`earlier-release-runs-amid-a-migration`). It took them for empty, confirmed new batches, and offered to give up the old ones. The new release then did not start.
   The test that old code refuses a new folder had been deleted with the store's marker. Mended in `795394cf`; the case holds on `e026fff2`.
2. **One old file in a migrated store kept its node from ever starting** (`old-file-stops-a-migrated-node`). Mended in `63bc051c`; the case holds on `e026fff2`.
   By its author's reading, one old file among the ledger's still stops that node.
3. **A store whose reads fail at the first start is never migrated, and its batches are lost** (`reads-fail-at-the-first-start`). `move_old_store` takes a file that it cannot read for one that is not old.
   The store opens and writes a log, and from then on it passes for current. A sole node lists all 60 confirmed batches as lost, though their file is sound. Before `63bc051c` it exited at each start instead.
   The same fault in `ledger`, `manifests` or `witness` does no harm. Mended in `efd45fe9`; the case holds on a debug build with that change. No history has run on it.
   We first let the reads of the whole folder fail, at seven rates, and wrongly took this for safe. No history found it.
4. **An erasure was late**, in seed 810452. The check waits 18 s there. The last round began after 4 s, the rewrites took 8 s, and the six voters took 6 s more to erase their logs; two had yet to.
   It was done when the check next asked. The load was about 145. Seed 27011009 above was alike, and 810673 held with the same 3 s. That the load is the cause is not proven.
5. **Another was late**, in seed 860238, and this one stood still. All three holders of one shard made no progress for 19 s and then finished together, too late for the voters to erase their logs within the check's 24 s.
   That looks like a timer. The table had been dropped and undropped under saves 32 s earlier. An erasure waits for uncommitted copies, and a writer is used for 20 s and fenced within 10 more, as in `febcaf38`.
   That cause is from reading only. Neither late erasure has a case.

The P45 of seed 860127 was the check's own: it freed a full disk without a sync and then cut the power, which filled the disk again. It now syncs. The later run of that seed is shorter, and took another course.

### Changes to fault tests

These are as strict as what they replace: `d4cfe716`, `f4a3d819`, `d7f9210e`, `859b6ce4`, `322e35d8`, `9a3c1966`, `fa0ef758`, `8625ca38`, `68e0595c`, `63bc051c`, `0842092b`, and `load/again.rs` in `a3d98942`.
In `7773753b` the simulation asks both gateways for 25 s before the operator's command, and the ledger's test asks before and after a minute.
The tests that went with `6fa5688d` were about votes among holders. Their successors demand the right rows even where no other holder is within reach.
The deleted unit tests of format 3's rules were compared only by name.

These were looser:

| change | what went | outcome |
| --- | --- | --- |
| the migration of stores | the test that old code refuses a new folder | it hid break 1 |
| `7773753b` | the expected failure of an absent sole observer, which is not mended | put back in `39d35c82` |
| `35812c36` | `ledger/ledger-from-before-the-upgrade`: trimmed rows come back after a ledger of format 3 is put back | they no longer do, and the table is refused; now a stated limit |
| `35812c36` | answers `as_of` a snapshot before an `ALTER` of format 3; the repair of a lost old manifest without an operator | refusals, by design |
| `3422a5fc` | a replay by a name that has passed to another column is a duplicate | only from new backups; from older ones it gets a 409, which is a stated limit |
| `be762897` | a backup of a table that was restored from an older backup repeats its losses | it now compares the conversion with itself, but the counts before that still bind it |
| `9fa29ec7` | a table of bare means holds decimals | they are doubles, by design |

## Keys under faults

An independent check added tables with primary keys to `history.py`, and ran it on one machine whose load was between 25 and 500 on 32 cores.

### What keys promise, and how it is judged

| promise | observed |
| --- | --- |
| P61: the greatest version wins, then the later batch, then the last row | four producers send the same meters in changing districts, to tables with and without a version, and with a key that has no time |
| a retraction revives what it had superseded; a `DELETE` takes every version through the snapshot that it read | every row's span of snapshots is worked out from the confirmations; the count of each `DELETE` |
| so in all answers, views and caches | repeated aggregates, views, `as_of`, and lookups of ever new meters, also before they exist and by prepared statements |
| rows expire by their own time | a table with a retention of 20 s; `expired_rows` |
| P62: parts count together; listings are in the ledger's order | the same answers; each batch's listing, which also decides ties |
| after a give-up a retry saves the lost parts | only that they are then there, no key counts twice, and no removed row is back |
| P63: no row is overwritten unread; a taken key is refused | three rivals count up and insert by `UPDATE`, `MERGE`, `INSERT` and `ON CONFLICT`, a quarter of them in transactions, and return the row that they read |
| a backup keeps the order, and a restore the winners | its files; a restore on six nodes, and replays and retractions there |

A statement whose outcome is unknown leaves its meter unjudged from then on. That was 2% to 7% of the meters.
Not checked: partial answers and fetches of keyed tables, `COPY`, changes of a key, `DELETE … USING`, `ALTER` of a keyed table, `UPDATE` without a key, rows that a statement should have matched and did not, and large batches. No keyed batch had over 32 rows.

### Runs

| commit | seed | options | faults | writes | answers, and keyed ones | broken |
| --- | --- | --- | --- | --- | --- | --- |
| `55972725` | 94144 | before keys were added | 36 | 9,586 | 16,050 | none; P32 not judged |
| `55972725` | 938149 | `--nodes 6 --faults none --seconds 25` | 0 | 617 | 1,350, 327 | **P54**, the check's own error |
| `55972725` | 578791 | `--faults destroy --seconds 40` | 1 | 916 | 2,429, 459 | **P7**, the check's own error |
| `55972725` | 819159 | `--upgrade-from febcaf38` | 42 | 9,238 | 14,722, 3,474 | **P20** (2 below) |
| `55972725` | 930688 | | 36 | 8,075 | 13,370, 3,765 | none |
| `55972725` | 463564 | `--secure` | 38 | 8,510 | 15,340, 4,266 | none |
| `55972725` | 681322 | `--seconds 240 --faults kill,pause,stutter,power,held-syncs,terminate,cut,commit,lag,membership --set erase_within_ms=9000 --set epoch_batches=4` | 17 | 3,994 | 6,375, 1,843 | **P61**, by a break of P63 (1 below) |
| `4124adc5` | 305188 | `--seconds 360` | 46 | 10,273 | 19,840, 4,875 | **P7** (3 below) |
| `4124adc5` | 491734 | `--upgrade-from febcaf38 --upgrade-after 20 --seconds 120` | 19 | 5,173 | 10,439, 1,900 | none; P32 not judged |
| `c8ac5a23` | 155755 | `--seconds 330` | 35 | 8,559 | 16,894, 4,217 | **P7** (3 below) |

The writes are those to the tables without keys. No erasure was late, so the cause of the earlier two is still unknown.

### What broke

1. **[An `UPDATE` overwrote a batch of its own snapshot](../bugs/history/update-overwrites-a-batch-of-its-snapshot.md).** Its case broke in five runs of five, and holds in three of three on `c8ac5a23`, which mends it. The judge names P61 for this, as it puts a statement before the batches of its snapshot.
2. **[Lost batches that had been retracted bar a look back](../bugs/history/lost-removed-batches-bar-a-look-back.md).** It is open, and `febcaf38` has it too.
3. **[A reply did not count an expired row](../bugs/history/expired-part-is-not-counted.md).** It is open and has no case. The rule stays as it is, so histories will meet it again: two of the last three did.

The check had two errors of its own. It left out from the start a batch that was retracted only after a restore, which changed what an earlier `DELETE` matched. And it expected `expired_rows` in listings. Both records pass the corrected judge.

Of 71 errors that were planted in seed 930688, 70 were caught. The other changed nothing, since no batch of its table had been saved again: after a `DELETE` nearly all such retries are rightly refused.
So a table without `DELETE` was added. In seed 491734, 68 batches were saved again, and all 21 errors for keys were caught, with the 3 for upgrades.

## Before release 0.2.0

*This is about work that was [never released](../unreleased-work.md).*

Somebody who wrote none of the engine read each change after `02dc40cf`, and widened the history check. The machine's load was 65 to 290 on 32 cores.

### What the history had never tried

Its batches had 60 rows at most. So they made no full tiles, no join was too large to travel, and nothing showed which shortcuts a run had taken.
It now also has three tables of 40,000 meters, with regular batches, corrections, moves, retractions and erasures. The confirmations tell which rows count at each snapshot, and DuckDB answers the same query over those.

| promise | added | the sign that the path was taken |
| --- | --- | --- |
| P18: large joins, in passes, and of many rows to many | joins that read 40 empty columns, so that the planner takes 120,000 rows for 76 MiB | `EXPLAIN ANALYZE` |
| P22: partitioned aggregation, windows, exports | queries about every meter | `EXPLAIN ANALYZE` names a shuffle, where the seed has drawn small slices |
| P17: subtraction | cached totals, top groups and estimates under corrections | rows have left a total's one group, and its refresh scanned under a twentieth of the table |
| P17: one meter's lookups | ever new 14-digit ids, as constants and prepared, with and without a key | the trace has one worker |
| P10: more producers than have homes | `--throng`: 39,600 of them, while the faults go on | their number; a shared home cannot be seen from outside |
| P65, P52: a rolling upgrade | `--upgrade-to`: one node changes its release after each fault, and some go back | the logs name the new message and command only after `finalize` |
| P26: `wait` | a query that asks to wait may not be sent away for want of the ledger | |

All 17 errors that were planted for these, in seeds 362629 and 382393, were caught.
The fleet's tables get no partial answers and no sessions, and are purged before the fault `destroy`. Avro is still not tried.

### What broke

**A confirmed row was lost, once, in seed 761176.** In a table with `expiry = 'row'`, a gateway that had just restarted confirmed a batch without `expired_rows`. One of its rows was below the watermark, and so never reached the view that outlives it.
A commit names the later of the partition's epoch and the watermark's last rise, so a replica's restart vouched for a rise that the sender had not seen. Five runs of three designs of a case all missed the window.
A story of the intake shows it, and `df764031` mends it.

The check had three errors of its own. It demanded that `finalize` fail when every node had gone back, where it rightly does nothing. A second restored cluster met a port that the first still held.
And `run` killed one whole history after 900 s, just before it was judged; a single script now gets an hour.

### New shortcuts against old features

Each is a case in `tests/promises/cases/pairs/`. None found a wrong answer.

| case | tries |
| --- | --- |
| `looks-past-erased-meters` | 2,880 looks back past random removals; about half are answered |
| `own-row-hides-an-erasure` | whether a transaction's own row passes for a meter's survivor. We guessed from the code that it would, wrongly. |
| `erased-through-amid-steady-removals` | a search of all folders each time that `erased_through` moves, under restarts |
| `point-queries-match-scans` | 3,150 lookups on seven kinds of table, then transactions and partial answers |
| `cached-partials-under-roaming` | opened groups and abridged samples, with views and projections |
| `long-series-match-duckdb` | windows, sorts, groups and joins of many rows to many, on nodes of 256 MiB |

### Changes to tests

| change | as strict as before? |
| --- | --- |
| `is_sent_away` | Stricter than either earlier form. An explicit `wait` is never sent away, and a query without the option only at a gateway that a fault has cut off. Three planted bugs show it. The queries of the corrected table skip this rule, as they did. |
| `memory_pool.rs` | It has the deleted test's inequality again, over a real node's claims. |
| `renames.rs`, `private_by_claims`, the set-ups `sealed` and `outlined` | Each has what it had lost. |
| the greedy run reads a child's command line before its memory | Yes. Only a parent's pages are no longer counted twice. |
| `clean-restart-reads-the-disk` allows the damaged file 30 s | Stricter about P50: the other two copies are destroyed at the moment of `healthy`. |
| the stories of steady erasure got 16 s in place of 14 | **No**, and nothing had called for it. `a498185e` put it back. |

### The runs before the last fixes

A `+` marks a build that also had changes which landed later. `F` stands for `--without small_tables,keys,lasting_views,looks_far_back`, which leaves the cores to the fleet.

| commit | seed | options | faults | answers: small tables, fleet | broken |
| --- | --- | --- | --- | --- | --- |
| `02dc40cf` | 351937 | `--faults none --seconds 45` | 0 | 2,439, 432 | none |
| `02dc40cf` | 426079 | small slices | all | | **not judged**: killed after 900 s |
| `02dc40cf` | 761176 | `--throng --seconds 200`, of which a quarter got through | 14 | 6,821, 1,027 | **P33, P64**: the lost row |
| `02dc40cf`+ | 362629 | `--upgrade-to`, `--nodes 6 --seconds 240` | 22 | 9,035, 1,684 | **P32**, the known late erasure; **P65**, the check's own error |
| `c8f33743`+ | 687763 | `F --throng --seconds 150` | 12 | 153, 1,659 | none, but it **ended early** at the check's own port |
| `df764031`+ | 942562 | `--upgrade-from febcaf38 --seconds 200`, erasures within 9 s | 21 | 10,455, 1,594 | none |
| `df764031`+ | 382393 | `F --throng`, with 6,930 producers beyond those with homes | 17 | 243, 1,542 | none |
| `0f4bdd48`+ | 246394 | `F --nodes 6 --faults kill,cut,power,old-disk` | 12 | 195, 1,167 | none |
| `0f4bdd48`+ | 194446 | `--secure --nodes 6 --seconds 170`, erasures within 3 s | 11 | 4,601, 888 | none |

| commit | run | result |
| --- | --- | --- |
| `02dc40cf`, `c8f33743`+, `df764031`+ | all 400 cases of that time: 77, 282 and 41 | 396 hold. The other four were listed as open. |
| `df764031`+ | the three cases in `upgrades/`; `lost-site-leaves-no-spare-voter` | all hold |
| `df764031`+ | `bench --differential 180`, seed 1363958032 | every promise kept, over 15,654 answers |
| `df764031`+ | `shapes.py`, seed 1; `keys.py`, seed 4417 | 909 and 1,435 answers agree |
| about `52fbe13e` | a developer's `bench --faults --nodes 9`, seed 3127561967, at a load of 190 | **Service broke**: with a worker cut off, gateways had no answer from the ledger for 4.5 s. Requests had taken 1.5 s just before the fault, so we blame the load, which is not proven. |

### The final runs, on `baaefa48`

**No answer was wrong and no confirmed row was lost**, in eleven histories with 102,203 answers about the small tables, 23,744 about the keyed ones and 25,114 about the fleet. **But three of the eleven broke a promise**, and so did the greedy run.
None of those was run again. Five histories ran at a time, beside the fault runs and the simulation, mostly at a load of 80 to 230. All but the one of power losses had their disks' images in memory.

| seed | options | faults | writes | answers: small tables, fleet | broken |
| --- | --- | --- | --- | --- | --- |
| 750916 | erasures within 3 s | 39 | 8,142 | 15,763, 3,482 | none |
| 541018 | `--secure` | 41 | 8,667 | 18,928, 4,042 | **P26**, once: [a token's check ended a wait](../bugs/query/token-check-ends-an-explicit-wait.md) |
| 755506 | `--secure --nodes 6 --seconds 180` | 12 | 2,938 | 7,999, 1,749 | none |
| 598987 | `--regions 2 --nodes 12 --seconds 240` | 12 | 2,860 | 5,918, 1,179 | none |
| 508510 | `--upgrade-from febcaf38 --seconds 240` | 15 | 6,146 | 9,097, 2,008 | **P44, P45**: [an old file stopped a voter](../bugs/ledger/old-head-stops-a-migrated-voter.md). The run ended there, without its last reading of all rows. |
| 878599 | `--upgrade-from febcaf38 --nodes 6 --seconds 180` | 26 | 6,938 | 15,836, 2,925 | none |
| 659035 | `--nodes 6 --seconds 150 --faults held-syncs,kill,ambush,commit` | 14 | 2,605 | 5,082, 1,085 | none |
| 607303 | `--seconds 180 --faults slow,slow:leader,stutter,overload,lossy,pause,cut,kill` | 16 | 3,755 | 9,345, 1,862 | none |
| 472600 | `--nodes 4 --seconds 240` | 21 | 4,934 | 10,951, 2,242 | none |
| 466768 | `F --throng` | 29 | 105 | 450, 3,907 | none |
| 486343 | `--nodes 6 --seconds 150 --faults power,power:all,failing-disk,failing-reads` | 8 | 1,467 | 2,834, 633 | **P32**: [erasures were late](../bugs/pairs/erasure-outlasts-a-short-deadline.md), at a load of 220. They were in time in the nine others that judged them. |

The writes are those to the small tables. Each of the three bugs has a case that shows it, and is an expected failure.

| run | result |
| --- | --- |
| all 408 cases | 406 hold, and two were listed as open. Seven first found no golden folders, as we had copied the tests elsewhere, and held in their own place. |
| the three cases in `upgrades/`; `lost-site-leaves-no-spare-voter` | all hold |
| `bench --faults --seconds 22`, seed 563644 | every promise kept, over 44,937 batches and 33,489 answers |
| `bench --differential 600`, seed 944385 | kept, over 12,143 batches and 99,067 answers |
| `bench --faults --nodes 9`, seed 3127561967, which had broken above | kept, at a load of 100 to 185. That does not show why it broke. |
| `bench --faults --round-trip-ms 30`, seed 1068602804, which [had broken](../overload.md) before a fix | kept |
| `bench --greedy 200` | **[2 of 259 statements did harm](../bugs/safety/greedy-statement-passes-the-memory.md)** |
| `backlogs-starve-dashboards`, on a quiet machine | holds: the dashboards' p99 is 215 ms in the storm, and 117 in the calm |
| `kills-hold-other-sites`, likewise | holds: the longest request at another site took 0.50 s |
| `overload-holds-elections`, likewise | **broken: 11 elections**, with right answers. [Its fix is not in this release](../overload.md). |

No rolling upgrade was run on this commit, as that takes a second build.

`differ.py` became looser in two ways. The operands of standard deviations and powers stay under 10,000, so larger ones are no longer compared at all, where a tolerance would have kept them.
And a statement with a rank that differs is put to PostgreSQL again, with the rank hidden from its planner. That one is sound, since our answer must still equal PostgreSQL's.

### The simulation, on `baaefa48`

**4 of 7,120 fresh seeds failed**, and 10,000 were wanted. They were about 590 of each kind, from 420,000 past its first. None reported a wrong answer or a lost batch. The build did not seed tokio, so these runs do not replay exactly.

| seed | failure | outcome |
| --- | --- | --- |
| 30420027 | Rows did not expire. | [A likely cause](../bugs/ledger/lost-call-holds-an-expiry.md) is mended in `efefb4a8`. That is the only later change of code, and only the usual tests ran on it. |
| 6420169, 6420297 | A 503 did not name the awaited nodes. | [mended](../bugs/ledger/refusal-does-not-name-the-awaited.md) |
| 4420408 | "nobody leads" | [a flaw of the story](leads-of-operations.md), most likely |

200 seeds of an earlier build had passed.

## An upgrade from 02dc40cf under faults

Seed 950493 with `--faults kill:all --seconds 90` broke nothing on `212d66af`.

Seed 540001 went from `02dc40cf` to `b3dd9329` with `--upgrade-to`. A first run, to `212d66af`, was stopped before it was judged, since the machine was overloaded. The second had 62 faults, 14,551 confirmed writes and 27,659 recomputed answers. No row was lost and no answer was wrong, but it ended `BROKEN`:

| promise | what | why |
| --- | --- | --- |
| P45 | 7 updates got a 410, all before `finalize` | Probably the old release's [known bug](../bugs/retention/update-refused-as-its-row-expires.md). Which release served them was not looked up. |
| P6 | 19 retractions got a 409, all after `finalize` | The [new guard](../bugs/review/replaced-batch-keeps-its-updated-rows.md) for updated rows. **Open:** the check is unchanged, so a history with such a retraction fails. The guard also refuses batches that lost rows only to a `DELETE`. |
| P54 | Both restores failed with `unknown variant table` | By that message, the new `restore` met a gateway of the old release. It should say so. |
| P65 | The new version was not seen in use | The check looks for two lines that only a build of `_next_release.py` logs. |

Two runs of all Rust tests at once in one network failed for want of ports. `free_ports` has 550 blocks, and a process keeps each until it ends, so `end_to_end` alone will outgrow them.

## Histories after the first fixes

All ran beside builds and other clusters.

| build | seed | faults | outcome |
| --- | --- | --- | --- |
| `80438098` | 810005 | 39 | **P6**, by that guard, which is gone. **P20**: two looks back at a table that was still empty got a 410, which is not explained. **P32**: at a load of about 150, erasures went on steadily but had not ended after 18 s. |
| before `a784ca54` | 630107, six nodes | 11 | **P53**: a backup was refused after a give-up, and another [stood still](../bugs/backups/slow-backup-stalls-on-outlined-batches.md). **P33**, by that one's hold. Both are mended. |
| `ffade0d4` | 820001, `--secure` | 41 | Nothing broke, over 10,564 writes and 24,224 answers, under [the stricter rules](../checking-migrations.md). |

`--upgrade-to` now takes `--real-release`, and a stopped cluster frees its ports.

## Clusters of two releases

These began on `02dc40cf`, with `--nodes 6 --upgrade-to BINARY --real-release --faults kill,pause,cut,empty-disk,power --seconds 240`, at a load of 60 to 140.
They left out `tenants`, `looks_far_back` and `lasting_views`. An earlier run with all requests had broken 17 rules, 16 of them before any node was upgraded, and so said nothing about the upgrade.

| later build | seed | faults | outcome |
| --- | --- | --- | --- |
| `fc4115ef` | 870001, also without `small_tables` | 30 | Nothing broke, but that left only 56 writes and 272 answers beside those of the keyed tables. |
| `fc4115ef` | 870002 | 22, six of them changes of release | Nothing broke, over 3,958 writes and 6,617 answers. |

`upgrades/upgrade-changes-a-waiting-delete` holds on `fc4115ef`, with a build of `516628f`.

## The seeds of the late erasures

These ran on `ce4c0d7d`, at a load of 50 to 110.

| seed | faults | outcome |
| --- | --- | --- |
| 810002, `--regions 2 --nodes 12` | 41 | Nothing broke, over 12,935 writes and 22,734 answers. |
| 860238, `--secure --seconds 270` | 13 | Nothing broke, over 2,682 writes and 6,139 answers. |
| 810005 | 39 | Nothing broke, over 11,139 writes and 19,523 answers. |

## All cases, after the mends of rewrites and floors

| build | run | outcome |
| --- | --- | --- |
| `dccd85e6` | 783 cases, at a load of up to 180 | Seven missed a time limit. Three of them were run again beside `fc4115ef`, and held on both. |
| `4e6de9a2`, `481262d1` | `.ci/run` | Two tests failed in each. `905e77d1` changed both, and [one became weaker](../bugs/known/released-copies-bar-a-give-up.md). The first run also listed two mended bugs as open. |
| `910b70f0` | 860 cases, at a load of 30 to 70 | 859 held. The setup of `ledger/retired-workers-excuse-seeds` failed for an unknown cause, and it held twice afterwards. |
| `910b70f0` | 15 cases of upgrades from `02dc40cf` | All held. |
| `910b70f0` | `bench --scale small`, plain and `corrected` | Both count, with 0.147 and 0.261 MB/s. |
| `910b70f0` | `bench --greedy 1 --seed 2812068348`, twice, on a busy machine | No node passed its memory. A batch waited too long beside 31 of 60 statements, and then beside 2. Beside the second run, `fc4115ef` failed for 2 as well. |
| `a746dc17`, `45386e20` | `.ci/run` | Both passed. So did three more runs of the first one's Rust suite beside them. |

## The final runs

These ran on a release build of `253bddc9`, side by side, at a load of up to 300. Only `34ed2d0c` changed the product afterwards, for given-up marks of `load`. Its eight cases held on it, and `.ci/run` passed on `9bcec180`.

| run | outcome |
| --- | --- |
| 903 cases | 902 held. **`pairs/erasure-outlasts-a-short-deadline` took 3.2 s of its 3**, and was not run again. |
| 25 cases of upgrades; 13 runs on folders and backups of the four releases | All held. |
| histories 990001 and 990005 (two regions), 990006 (secure), and 990004, 990008 and 990010 (power losses) | Nothing broke. |
| histories 990002 (secure), 990003, 990007 and 990009 (six nodes) | **P20**, seven times in all: a look back got a 410, though no removal reached its districts. It is not traced and has no case. It may be a regression, since a history on `1694706f` held. |
| history 990011, an upgrade from `02dc40cf`, without tenants, lasting views and far looks back | **P26**, four times, while every node ran the old release. **P31**: four retractions before `finalize` got the changelog's 409. No row was lost and no answer was wrong. |
| `benchmarks/rolling-upgrade.py` from `02dc40cf` | It finalized, and then **failed** for want of log lines that only a test build has. So failed requests and waits were not judged. It now takes `REAL_RELEASE=1`, which has not run. |
| `bench --faults`, seeds 990030 and 990031, for 925 s; `--differential 600`, seed 990020 | Every promise was kept, over 53,951 answers. |
| the simulation, 250 seeds of a kind, from 520,000 past its first | 0 of 3000 failed. |
| `cargo run --release -- demo` in a new clone | It ran, and `verify` agreed. |

[`connectors/load-stops-at-a-taken-open-mark`](../bugs/connectors/load-stops-at-a-taken-open-mark.md) came back with `34ed2d0c`.
