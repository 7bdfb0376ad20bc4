# Bugs found

What each was, and what found it.

## SQL

**`a IS DISTINCT FROM b AND c` meant `a IS DISTINCT FROM (b AND c)`.** The parser library gives that
operator all that follows it. With a number on the right this was a puzzling error, and with a boolean
a silently wrong answer. Random queries against PostgreSQL found it, on the fifth seed. The tree is now
mended after parsing.

**`GROUP BY 1, 2, 3` with a repeated key shifted the columns after it.** The answer had the right shape
and wrong values. The planner's own tests found it, and so did 7 of 64 random seeds against PostgreSQL.

**A view by local days would have kept a cell for each microsecond.** In
`date_trunc('day', ts AT TIME ZONE …)` the only bucket that a rollup recognised was `ts` itself. Answers
were right, and the rollup could grow as large as the table. Found by reading; such a key is now kept as it is.

**A test of time inside `OR` or `CASE` passed a rollup over,** as did `ts IS NOT NULL`, though no bucket
straddles them. Found by demanding that a query which fits reads nothing from disk.

## Time

**`timestamp '2018-11-15 00:00' AT TIME ZONE 'Europe/Zurich'` gave 01:00, and not 23:00 UTC of the day before.** There was one kind of timestamp, so the conversion always went from
UTC to the zone, and a filter between local midnights summed the wrong hours. Expressions now [tell an instant from a wall-clock time](time.md). An independent check found it. The random queries
against PostgreSQL had no `AT TIME ZONE`, and the one written case converted `now()`, the direction that worked.

**The cache changed an answer.** With a row at `9999-12-31 23:59:59.999999`, `floor(extract(epoch FROM ts) / 3600)` put it in the next hour when scanned, because the epoch was a double and rounded up.
The cache and the rollups took that expression to be constant within an hour, and computed it from the hour's start. `extract` is now an exact decimal, and only a decimal quotient is taken for a bucket:
`date_part`, and a divisor that is a double, had the same fault and are now scanned. Every random time lay between 1969 and 2026, where a double still holds microseconds. One table in seven now lies in the year 9909.

**Intervals sorted and grouped by months, then days, then time,** so `1 day` came after `25 hours`, and was another group than `24 hours`. So did joins by `USING`, set operations, `IN (SELECT …)`, windows, `greatest` and `least`.
Some of this was documented, and the random queries left out what was documented. Their only intervals were differences of timestamps, for which the two orders agree.

**Smaller differences,** from holding some 13,000 constants and zones to PostgreSQL's answers. All had come from borrowing Arrow's and chrono's parsers and printers, which follow other conventions:
`'+02'` as a zone had the opposite sign; `'CET'` had summer time, in a batch too, and no zone had any after 2099; a `TIMESTAMP` constant heeded an offset; `::timestamp(0)` did not round; fractions of intervals rounded otherwise;
a mixed interval lacked its `+`; years before 1 were off by one; `to_char` read `SSSS` as twice `SS`; and over HTTP an interval came in Arrow's spelling. `SET TIME ZONE` only warned, and then cut days in UTC.

## By mutating valid input

How these tests work, and what they leave out, is in [testing](../docs/testing.md).

| found by | what happened | cause | fix |
| --- | --- | --- | --- |
| SQL, once in 12,000 cases | `GROUP BY … ORDER BY … LIMIT 0` panicked at the gateway | DataFusion's top-k sort asserts k > 0, and we had left out the optimizer rule that removes such a limit | the rule is back |
| fragments | a worker asked for 19 GB and aborted | only the planner held `lpad` to 1,000; the decoder believed any count | both apply the one rule |
| fragments | `make_array` panicked on elements of two types | it relies on the planner's conversions | the decoder compares the types |
| fragments, once in 1,500,000 cases | `CASE` panicked on a condition that was no boolean | the same | the same |
| a query's messages, once in 6,000 cases | a sum overflowed, in a debug build | a peer's count of bytes moved was simply added | it saturates |
| reading the decoder | a few bytes for each group could claim 16 KiB for each, without end | the limit counted columns of numbers, not the states made from them | the states and the registers count against it too |

The first 3,000 forged messages between real nodes found none of the bugs in fragments. A fragment lies
inside its message after its length, so any change of size is refused before it is looked at.
Mutating fragments by themselves takes about 50 µs a case against 13 ms, and found two of them within
seconds. A decoder inside another needs a test of its own.

Two findings were left alone. Forged Raft messages and logs trip debug assertions of openraft:
entries that do not follow their predecessor, a log that contradicts what is committed, a leader
that hears of its own higher vote. No check at the door makes Raft safe among liars, and checksums
keep accidents out. And a forged column made pco reserve 64 MiB for a dictionary under a limit of
1 MiB; the widths of its fields bound that, so the test's ceiling was raised to their bound.

Coverage-guided fuzzing found nothing in 150 seconds for each target, unoptimised, on one core:
238,906 batches, 60,770 copies and 64,399 states. That is a short run.

## By an independent check

Its method and figures are in [independent-check.md](checks/independent-check.md).

**Nodes started on each other's disks deleted all their data.** A worker removes the shards of partitions that the ledger
does not give to it, and a data folder did not say whose it was. Nine nodes ran for five seconds, each on the disk of the
next in its site, and then on their own again: every copy of 480 committed batches was gone. No answer was
wrong, since the ledger knew what was lacking. Every test had harmed a disk, and none had exchanged two. The hint was a
node that came up happily on a copy of its neighbour's. A folder now names its owner, and any other id refuses to start.

**A gateway that is also a worker could deadlock.** Several times a minute one gateway stalled, saves included, for
3.0 s, with or without a fault. That was no timer of the node's but the clients' own timeout: only a cancelled query
ended it. While a query waited for a core to merge one partial, it did not poll its other calls, and its own node's fold
was among them. The semaphore handed the free core to that sleeping future. It took about as many queries at once as the
node has cores, so it showed with two, and never in the simulation, whose machines do not count cores. The wait for a
core is now a task of its own, which mends it for every caller. `a_job_that_is_put_aside_does_not_keep_a_core` tests it.

**An empty body was saved as a CSV batch of no rows.** A client that had lost its body thereby used up the batch's
identity, and its retry got a 409. CSV now needs at least its header.

**A window ranked −0 below 0.** Keys and comparisons on rows treated the two as one, but a −0 that came
out of `min` or a percentile reached windows and `ORDER BY` as it was. One seed in 64 showed it.

## Under faults

How the simulation and the fault run work is in [fault tests](fault-tests.md). None of these gave a
wrong answer; each cost service.

**A voter that restarted could stay out for ever** (simulation, 3 of the first 600 seeds). It came
back holding a ballot above the live leader's, from an election that it had lost by dying. The rule
for returning voters has it bring the others to that ballot, and they refuse while their leader
lives. The leader never heard of the ballot, since a suspect voter answered its appends with an
error. The cluster ran on one voter short, and a second failure would have stopped it. Now even a
suspect voter tells a leader that it is outvoted. The model check of the rule could not see this:
it checks safety, and knows no leases.

**Four voters could not lose a site** (simulation, 1 seed). Two of four always share one of three
sites. Four willing nodes now get three seats, and the fourth stands by.

**`refuse` and `partial` waited out their whole timeout at a gateway cut off from the ledger**
(simulation, 16 seeds). The client had asked not to wait, and another gateway could have served it.
Such a gateway now gives up after 4 s. The check was wrong here too: it demanded a partial answer
of that gateway, which cannot know what the answer would lack. It now demands a prompt refusal.

**Overload gave timeouts and not one 429** (fault run, debug build). Admission counted requests and
bytes, and a slow machine drowns well within both limits: offered 86 requests a second where it
carried 29, it failed 97 and stalled other clients for 26 s. Batches and scans are now also refused
while 16 of those in hand are over 3 s old. With the same seed it shed 486 of 1,515 requests and
failed none, and the stall was 6 s.

**A distinct count was one too high after an expiry** (simulation, seed 109). Two replicas disagreed on
whether a value was new, since only one had seen the expired batch that first held it: see [retention](retention.md).

**After a storm, one question timed out for ever at one gateway** (simulation, 10 seeds of 400). A cached answer is brought up to
date by a wave that outlives its asker. One whose call had been lost waited without a deadline, and every later asking waited for
it. A wave now outlives its asker by two seconds, and others wait no longer than that for it. That mended two of
the seeds. In the other eight it was the background census of a key directory that waited so, and it now has a deadline too.

**A worker whose disk had once been full stayed unused** (simulation, seeds 55 and 119). Only a copy that it took could clear its name
within ten minutes, and it was given none, so a retirement stalled and a partition stayed in two sites. It now tries its disk with a file of its own every 20 s.

**Slow disks stopped queries** (fault run, debug build, once on a starved machine). A query was told that the ledger was out of reach
while only a worker was paused. Reads waited for the syncs of writes, and late writes were given up and begun again: see
[the ledger](ledger.md#when-everything-is-slow).

**`refuse` took 9 s to refuse** (simulation, seed 31001). Finding a partition dark takes over 1.5 s, and every step of a query found it out
anew, one after another. For 5 s after such a silence, a node now gets 300 ms.

## By reading the lower crates

**A batch whose last holder was slow was never repaired.** A fetch that times out is tried again with a longer timeout, and
one whose holder is suspect is given up after 400 ms. But the timeout itself made the holder suspect, so the longer try was
always given up, and the next began short again. With one good copy and a disk that took 3 s, nothing was ever repaired, and
fetching the batch at a gateway failed too. A second holder hid it, since waiting for that one let the suspicion lapse. A suspect
holder is now also probed, and any answer clears it. `a_last_holder_that_is_slow_is_waited_for` tests it.

**Four voters could still come about, and not lose a site.** The earlier fix counted the nodes that were willing. But seats were
never given up, so five voters of which one retired, with no spare to follow it, stayed four. The rule now applies to the voters
that are chosen. `five_voters_less_one_that_retires_can_still_lose_a_site` tests it.

## By a review of the shortcuts

**A cancelled scan could make an exact distinct count too high** (found by reading). A lexicon marked values as held while
it scanned. If that scan was cancelled, as a lost hedge is, and the next was of a shorter span, as a rollup's is, then values of
later batches were recorded as having come in the shorter one. A directory that took that span's census from another replica
never heard of them, and this replica never said that they were new. A value that two partitions shared then passed for private
in both: counted twice, or finished as two groups. What a scan finds is now its own until it ends. The unit test shows the
wrong record; the wrong answer was not produced in a cluster.

The shortcuts had been tested one by one, so [`medley.rs`](../crates/node/tests/queries/medley.rs) now runs them all at
once, with retention, look backs, partial answers and clients that hang up. Its first 48 seeds found no wrong answer.
Its usual four caught each of four planted faults: three ways of overlooking a new stray, and a rollup that ignores the floor.

### Tests that their authors had loosened

| change | was the old test wrong? | as strict? |
| --- | --- | --- |
| A flaw in a segment costs a page or a block, not a batch. | No: the system changed, and this is the price of dense segments. | Yes, for what is now promised: the old tests are unchanged on blocks of one batch, every byte of a paged segment is flipped, and the random mixes run on both. But the guarantees said neither that flaws now overlap more easily, nor that `healthy` is blind to rot that nobody has read. Both are now among the limits. |
| Panics in the Raft library are excused. | Yes: no check makes Raft safe among liars. | It was not. They were excused whatever had been forged, even a copy or a feed, and in any path with `validit` in it. Now only in those two libraries, and only for the ledger's messages and files. |
| The codec's ceiling on the heap rose from 64 to 576 MiB. | No: pco does take that, which [testing](../docs/testing.md) admits. It is bounded, and lies behind a checksum. | It was not: our own decoders had the new ceiling too, and so had the test of precedents, whose samples are too short for pco. All but columns coded by pco are held to 64 MiB again. |
| The independent check no longer kills a gateway among two replicas. | Yes: a dead gateway's own requests must fail. | Yes, now that it fails if it finds fewer than two others to kill. Gateways are killed in faults of their own. |
| A store that counts fewer batches than the asker says `Unavailable`, not `Corrupt`, and one that counts more waits. | Yes: with retention either side may have heard of an expiry first, and neither is damaged. | Yes: rows are still read only at equal counts, and both errors lead to another replica. That a surplus never gives a reader is now tested too. A lasting mismatch is no longer called damage, and a dropped entry could be masked by an equal lag in expiry. |
| It waits for whole partitions, not `healthy`, while a voter is dead. | Yes: `healthy` rightly needs every voter. | Yes: it demands `healthy` once the voter is back. |

## By a second reading

All of the SQL, the PostgreSQL wire, HTTP, the loader, the console, `verify` and the benchmark were read by someone who had not written
them. Each doubt about SQL became a query, and about 300 of those were put to both Tallyfold and PostgreSQL. The random queries had missed
these because they write each construct in one way. `tallyfold verify` could not see them either, since it shares the dialect.

**A parameter could become SQL.** A statement that asks for `tallyfold_snapshot()`, a view's `SELECT` and the arguments of catalog functions
are parsed, printed and parsed again. The parser's printer does not double a quote that follows a backslash. So in
`WHERE k = $1` the value `\' OR true --` counted every row, and `a''b` matched none. Constants are now quoted by us.

| query | gave | cause | now |
| --- | --- | --- | --- |
| `count(*) / 1e1` of 6 rows | 0 | a whole number with an exponent or a point was taken for an integer | 0.6 |
| `d * '0.001'` of a `DECIMAL(9,2)`, as a driver sends an untyped parameter | 0 | the constant was rounded to the column's type first; so too in `+`, `IN` and `coalesce`, and beside a sum of `BIGINT` | it keeps its digits |
| `SELECT * FROM z LEFT JOIN a USING (k)` | NULL for `k` where `a` has no row | DataFusion shows the key of the table that is first in the alphabet | the left one |
| `RIGHT` or `FULL JOIN … USING (k)` | NULL for `k` where the left has no row | it never merges the two keys | refused |
| `sum(n) OVER (w ORDER BY n)` | a sum over all partitions | the named window was ignored | it is inherited |
| a join by `=` beside one by `IS NOT DISTINCT FROM` | NULL matched NULL in both, or in neither | an optimizer rule rebuilds neighbouring joins all alike | the rule is skipped there |
| `NOT IN (SELECT …)` over results: under `OR`, of a constant, or correlated | rows too many or too few, given a NULL | the join that it becomes has no third truth value | refused |
| a correlated `EXISTS` with an aggregate, a window or an `OFFSET` | the wrong rows | those were applied once, not for each outer row | refused |
| `SIMILAR TO 'a%'` | no match | the pattern was read as a regular expression | refused |
| `INTERVAL '1:30' MINUTE TO SECOND`, `WITH ORDINALITY` | 90 minutes; no such column | the clause was ignored | refused |

**The loader could fill another table.** It put the table's name into a URL as it was, so rows for `%74` went to `t`.

**The loader rounded 64-bit ids.** In NDJSON one integer above 2⁶³, as half of all hashes are, made `--create` choose a double. It now chooses `DECIMAL(20,0)`.

**`verify` applied one table's gap to all tables** of a partial answer. No right answer was seen to fail by it, since so far a partition is left out of all alike.

## By running 600 nodes, and by reading logs

**A worker that had rotted while it was down was called whole** (independent check). Start-up read only logs and indexes, and the scrubber began after 30 s.
An operator who trusted `healthy` and stopped the other replicas lost service, and would have lost data by wiping them. The scrubber now makes a quick round
first, and the worker counts as whole only after it.

**A folder could be used before it was durable** (by reading; not reproduced). Whoever found a folder in place did not sync its parent, though its maker might have been
killed before doing so. The first sync of a folder in each life, and the first after any folder is made, now syncs all above it.

**Overload fed on itself** at the full scale. That has [a page of its own](overload.md).

## By one seed in ten thousand

**Acknowledged batches were lost when a voter was retired and another lost its disk** (simulation, seed 8572 at `e404330`; the other 9,999 passed). Six voters were becoming five while three
were cut off. We had believed that the library always goes through a joint membership. It does not where old and new majorities must overlap, so the three others, a majority of five,
committed the change and two batches. One of them then lost its disk, and the other two their power. It asked the three that had been cut off, who knew of no change and by their
six voters were enough, and together they elected a leader without those batches. The two majorities had overlapped only in the voter that forgot.

Voters now [always change through a joint membership](../crates/ledger/src/consensus/voters.rs), so that a majority of the old ones knows of a change before the new ones count alone.
[A test](../crates/ledger/tests/cluster/reconfiguration.rs) and the model each lose a commit without that.

So rare a seed meant that the storms hardly tried this, and the simulation got [a story that does](fault-tests.md#changes-of-voters). That and a second reading found
[three more mistakes](returning-voter.md#when-the-voters-change) in how a voter returns, of which two stopped the ledger for good and one lost batches, and this:

**Every shuffle of one gateway timed out, for good** (seed 1003077). A short cut lost a merger's pulls, and the gateway's cancellations too. The holders answered probes, so the pulls
waited on, and kept all four of that node's turns to merge. A pull is now repeated after 4 s, beside the first. A time limit would have thrown away the work of slices that are merely queued.
A lost request from the gateway to a merger is still not repeated: it holds no turn, but costs its query the timeout.

## By comparing two builds

**A tie at a `LIMIT` went to the wrong key after a shuffle.** To see whether shuffles had become slower, we ran one part of the independent check on an older build, and it found a twentieth meter that tied with the one it
expected. SQL allows either, but we promise the smaller key, however an answer is gathered. Each slice kept its own first groups, and DataFusion's sort chose among them as it liked. Six checks had passed, since it takes a
question at one of the few snapshots with a tie just at the cut. The sort itself now has the keys as its last columns, and [two tests](../crates/node/tests/queries/shuffles.rs) full of ties fail without that.
At first the gateway sifted the slices' groups once more instead, which held them all in memory, and so was done only up to a `LIMIT` of 10,000.

## By reading the parser's printing

**A view could mean something else than its query.** A view is kept as text, printed from its syntax tree, and so is a query that selects `tallyfold_snapshot()`. The parser prints `- -3` as `--3`, which begins
a comment. Mostly that gave a syntax error, but `id > - -3 AND district = '⏎1 --'` became `id > 1`. It also takes a text for a name after `AS` and in `EXTRACT`, and prints a quote in a name unescaped if that follows a backslash, so the
rest of it went on as SQL: after `AS` that gave a view a `WHERE` of its own, and in `EXTRACT` only a misleading error. [Signs are now bracketed, and such names refused](../crates/sql/src/syntax/print.rs).

## By trusting ROLLBACK and the README

**`BEGIN; DROP TABLE t; ROLLBACK` destroyed the table.** So did an error later in the same message, and a `DROP` under `BEGIN READ ONLY`. Savepoints were accepted and ignored. No test missed this by accident: we had documented it,
and two tests relied on it, one on a `CREATE` that outlived an error and one on a table that took batches before its `COMMIT`. They compared us with our document, and not with what a client of PostgreSQL expects.
DDL is now [transactional](transactions.md).

**`cargo test --workspace` failed on a fresh machine.** The Python example in the documents needs pandas, and lacked the mark `tools`. Every machine that had run the tests had pandas, installed by hand, and `.ci/run` gave that example
the machine's Python. Now examples without the mark get a `PATH` with only `tallyfold`, `bash` and `cat`, so the same slip fails everywhere. `.ci/run` uses its own Python environment and Maven repository, at pinned versions.
It had also taken `psql`, `cc` and `make` for granted.

**The documents named a tag that a clone does not have.** The command `git checkout baseline` stood in a block that is not run. They now name the commit, `352db3a`.

## By holding every function to PostgreSQL

**`ORDER BY sum(DISTINCT x) DESC LIMIT 16` gave ties to any keys.** The keys were added to a sort only when its `LIMIT` could be pushed into a fragment, so the promise rested on an optimization.
It failed as well under grouping sets, a window function, a subquery in `HAVING`, a second filter, and an aggregate of aggregates. The tests of ties all ranked by plain aggregates, and the random queries
sort by every column. [A pass of its own](../crates/sql/src/ties/mod.rs) now makes each such order total, and [a script](../crates/node/tests/queries/scripts/ties.slt) tries twelve shapes on every kind of cluster.

**Documented differences were wrong answers.** `-x ^ 2`, casts to `VARCHAR(n)`, `SMALLINT`, `REAL` and `BYTEA`, −0, underflow, `acos(2)`, base64, `$1` in `regexp_replace`, arrays as text, negative
subscripts, the order of `*` under `USING` and `round(avg(x))` all gave other values than PostgreSQL's. The random tests had been written to avoid them.

**So were these, which no one had noticed.** The random tests called about half of the functions, on tame values; a [grid](../crates/node/tests/queries/dialect/grid.rs) now calls all of them on edge values.

- `1 / nullif(2, 0.0)` was 0, since `nullif` kept its first argument's type. `width_bucket(0.29, 0, 1, 100)` was 29, since it worked in doubles.
- `SELECT y AS x … ORDER BY x + 0` sorted by the output column, and not the input's. `ORDER BY (x)` did the opposite.
- `'a' ~ 'b' || 'c'` bound `||` first. Two texts parted by a newline were taken for a text and its name.
- Regular expressions were the library's: `.` did not match a newline, `a|ab` took the shorter match, and `\d` and `[[:alpha:]]` had other members.
- `upper('ß')` was `SS`, `concat(true)` was `true`, `to_hex(-1)` had 16 digits, `chr(0)` and `'1e400'::float8` gave values, and `substring('a12' FROM '1')` took the pattern for a position.
- `string_agg(DISTINCT x, ',')` came in the order of a hash table, and so could differ between two runs.
- `lpad('a', -1)` panicked.

## By asking for too much

**A token that could only read could stop all saving, or take a node far past its memory.** What followed the aggregate ran on the threads that also serve sockets and the ledger, and planning could not be stopped once it had begun.
Twelve running medians held every such thread, and acknowledgements took 8.7 s; 98 series under `UNION ALL` took a node of 512 MiB to 2.4 GiB while they were planned. The tests missed it because each tried a statement
for which we had written a limit, one at a time, and looked only at its error. None saved a batch meanwhile, or measured the process. Statements now run in [sandboxes](isolation.md), and `tallyfold bench --greedy` watches the nodes from outside.
It found six relatives on the old code at once: an answer of 1,600 columns stalled saving, two kinds of pattern went on after their timeouts, and 200,000 operators, 1,000 keys and 600 sketches each passed the memory.

**A worker's slices counted states and not keys.** A fold looked at its budget after each million states, so 1,000 keys or 600 sketches in twelve queries took gigabytes between two looks. A slice now has 65,536 values of either kind.

**A join with a long series was refused for memory that it did not use.** DataFusion cut the series into slices and counted all of it for each. The limit on a series had hidden that. It is now made in batches.

**Twenty-four statements of a million tokens took a gateway to 2.1 GiB over the PostgreSQL port**, even with sandboxes. A session kept a statement's words while it ran, and with them the memory of all its tokens.
The fuzzer speaks only HTTP, so a trial by hand found it. A session now keeps the first 2,048 words.

## By converting a golden folder

The conversion of 0.1's segments had been written and never run. A folder written by the old code showed two faults, and reading that code a third.

**A node did not start if its log still had the batches of an old segment.** The flush after the first old segment took the name of the second, which was then found "damaged". The first golden folder missed this,
because its writer was too calm: under load an entry reaches the log before its batch is flushed.

**The cursor stopped at the first span that only the log vouched for.** Nothing after it was flushed, so the rest of a worker's history would have gone through its log and its memory.

**The old binary deleted the new segments.** A segment's frames no longer depend on the folder's generation, so to old code they were not "of another version" but damaged. A marker now lies where it looks for logs.

## By an independent check of the tiles

**A long text that repeats made a query fail as "corrupt", or take a gigabyte.** A block stores such a text once, and a slice spelled it out for 65,536 rows. With 40 KB for each device,
`WHERE note LIKE '%q%' OR v > 5` passed the limit of a column and was retried until its timeout. A batch is bounded in bytes, but a slice was bounded only in rows, and no test had texts of over ten bytes in a block.
A block's head now lists its long texts. A slice that wants one is shorter, and so is a tile that has one for each row, since the writer spells it out too.

**A merge that could not make a block decoded a whole tile for each batch.** It cost 14 µs a row on a log with messages. No test merged blocks that were sound apart and too large together.

**A log with messages lost its tiles when it was merged.** A batch's weight counted its compressed bytes, so a block of a million rows had 190 MB of text, which no dictionary holds. The unit fell back to copies,
and a mean by hour went from 4 to 36 ns a row. The web log of the benchmark has no free text. A batch's weight now counts its text before compression.

**The orders of a sales table were taken for series.** Their lines are neighbours, which passed for a steady order, so a block had 400,000 series of under three rows, each in the key index.
A series must now come back, or have a long run.

## By an independent check under faults

**Repair waited for a compaction that had no core.** A shipped segment was installed under the lock that lets a node write one segment at a time, and compaction holds that lock at a low priority.
On a machine with 400 runnable threads a file that had arrived lay for 103 s, and three of six clusters were not healthy 75 s after a fault. No answer was wrong.
The tests ran their chores as fast as everything else. Repair now waits only for a compaction of an overlapping span of its own shard.

## By counting elections

**One late sync could unseat a healthy leader.** A leader hands over when eight more appends have waited for its own disk than for a follower's. But eight appends are in flight at once, and one sync holds up
them all, so under load a single hiccup counted eight times. With all disks equally slow and their speed varying, a simulated minute had two elections. The test of the hand-over had one client that waited for each answer, so its
appends never overlapped, and nothing counted elections. Appends that overlap now count as one, and [a test](../crates/ledger/tests/cluster/failover.rs) counts elections under load.

## By timing the saving of a web log

**A log took 18 µs a row to save, where 54f7501 took 11.** Its rows seldom repeat a series, so a delta context grew to 24,000 slots, and was packed again with pco at every batch on four nodes.
A collector's 2,000 meters are too few for pco to be tried, so the benchmark never showed it. A context now uses only the quick codings, and the log takes 8 µs.

## By making repeated queries quick

**The feed's saving rested on slow planning.** A page of the ledger's news lingers so as to leave with the query that needs it, but nothing made the query wait for the page. Planning happened to take longer.
With a cached plan the query came first, the worker asked for the page, and the main number rose by 7%. No test could see it, since planning takes no time on a simulated clock. A run now [waits for the pages](repeated-queries.md#what-went-wrong) that are being made.

## While sealing was built

**A manifest's draft stayed on the disk** (seed 256). A write failed at the sync of its folder, the next failed at the sync of its draft, and the third found the first one's file good. Drafts were cleared only when the catalog or the layout changed.
No test had two failures in a row at different steps. The simulation's audit, which compares the replicas' manifests byte for byte, found it. A failed write now brings on a clearing.

## While rebuilding the planner

**A window on a `DATE` time column lost its rows** (by reading). A scan turns the window into a range for the zone maps, and that range was in microseconds where a date is stored in days. `WHERE day >= '2026-12-31'` found nothing.
No test or fuzzer filtered on a `time_column` that was a `DATE`. The range is now in the column's own unit, and [a test](../crates/node/tests/queries/windows.rs) has such a table.

**The edge of a window reached outside the window** (by the differential fuzzer, before it was released). Where a query and a cached partial have the same start, the test of fit leaves that start out, and so reports an edge from the beginning of the bucket.
The old code added the edge to the query's filter, and the new planner put it in the window's place. It needs a cached edge whose start a later query shares, which no story had. A [plan as text](../crates/query/src/gateway/planner/plans.txt) now does.

## By the independent check of sealing

**A query that waited through a give-up did not say so.** It began again at the new snapshot and rightly left the batches out, but the result cache took the tables for `given_up` from the catalog of the statement's start.
The bug came from a merge of two changes, and the stories asked only after the give-up. A result now keeps the tables that its run saw.

**A gateway that was cut from a busy leader got no other.** A voter's offer to lead was noted in the score that compares disks, and the next quick append took it back. The test of it had no load. The offer now has a field of its own.

**An epoch that had its rows and no manifest could not be given up.** After all of a partition's disks were rolled back, the table could never be listed again, and the cluster was never healthy. The stories destroyed rows, or rows and manifests, but never a manifest alone.

**A worker named a home in another site** while its own site had no gateway, and the producer never came back. It now names itself.

**A column beside a star lost its name.** In `SELECT r.*, c.segment FROM …`, `segment` was marked as a possible repeat, so a query around that one was told that there is no such column.
No test had read such a subquery by name, until views over joins made it the usual form. A column is now marked only if the star has one of its name, or its columns are not known.

## While transactions joined the simulation

**A scan of a shard left out rows with long texts** (13 of 60 seeds, before it was released). A tile whose texts are long is read in several slices, and `ShardReader::scan` took only the first.
Queries read another way and were right. The simulation's audit reads the replicas with that scan, and missed rows.
No test of the scan had them. `a_scan_gives_all_the_slices_of_a_tile_with_long_texts` now does.

**A long transaction could commit rows that no disk had** (by reading). Repair looks only after committed batches. If the replicas of a staged batch were replaced one after another
while the transaction stayed open, the commit named copies that were gone. It now [asks the replicas first](writes.md#a-commit-counts-its-copies-again).

## By timing many groups

**`"cache": false` used what an earlier query had left.** A worker keeps its fold from one round to the next, and found it by the fragment alone. So a second exact median scanned nothing,
and [looked three times as fast as it was](many-groups.md). The answers were right, but timings were flattered, and so was a check of a cached answer against an uncached one.
The tests of rounds counted bytes and calls, never rows. With `Task::may_cache` off, a first round now folds afresh. `uncached_rounds_scan_every_row_again` holds it to that.

## Among quoted constants

**A quoted `'-0'` lost its sign among doubles.** `CASE WHEN b THEN '-0' WHEN c THEN 1.5 ELSE x END`, with `x` a double, gave 0. A quoted number was read as a decimal as soon as one of its neighbours
was a decimal, and a decimal has no negative zero. `coalesce`, `greatest`, `least` and `ARRAY` did the same. `'NaN'` and `'1e300'` were spared, since no decimal holds them.
The tests gave a quoted constant neighbours of one type only. It is now read as a decimal only if that is the type which they all share, and [the cases](../crates/sql/tests/sql/cases/expressions.txt) mix the types.

## By the independent check of removals

**Giving up knew nothing of retractions.** It freed the identities of retracted batches, so a late retry brought one back. A partial answer took such batches off `missing` twice, and a lost manifest of tombstones could never be given up.
The two features were built apart, and no test had both. A tombstone now keeps its identity through a loss, and a loss says how much of it had been removed.

## By a sweep of the simulation, with removals and transactions

Some 30 of 16,000 seeds failed, though the first few hundred had all passed. None gave a wrong answer or lost a batch.

**A second `ALTER` made a query fail with an internal error** (seed 11519). A shard counts as changed at its table's last alteration. Once a later one lay beyond the query's snapshot, the earlier was passed over too, so the shard seemed to go back, and the check of coverage refused the partial.

**A replica that had finished an erasure could fetch nothing** from peers whose own pass waited for a fence, and so lacked batches for over a minute (seed 4548). Holders now refuse only batches that are old enough to have lost rows.

**Workers that heard of an erasure before the gateway refused its key census**, so partitions that could be read seemed out of reach (seed 5570). The gateway now catches up, and asks again.

**One slow clock could backdate the table that a transaction had reserved**, which was then purged during the commit (seed 2165). The leader must now also have seen the whole day pass. The same clock can still shorten a dropped table's grace period.

With these mended, 20,789 of 20,790 seeds passed at 6f25c4b. **Seed 3001254 still fails:** a transaction could not read back rows that it had staged, and got a retryable serialization failure when the checker held that it must succeed. Its cause is not known yet.
