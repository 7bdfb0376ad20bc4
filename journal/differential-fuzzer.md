# A fuzzer for caches

**The problem.** The planner and the caches were about to be rebuilt, and no test was aimed at how a cache fails. The random queries repeat one list of texts at rest, so two texts
seldom differ in only one detail. The fault run repeats 32 fixed questions, and has no `now()`, retention, drop or PostgreSQL client. `medley` has more of that, but reaches into the query crate, and would be rewritten with it.

**What was built.** [`bench --differential`](../docs/testing.md#under-faults) is a client of real processes. It extends the fault run's questions, evaluator and faults.

| the judge could be | for | against |
| --- | --- | --- |
| the same query with `"cache": false` | needs no model | Shares the planner, the rollups and the pruning with what it judges. It is kept as a second opinion, since it tells whether a cache is at fault. |
| `tallyfold verify` | takes any SQL | Shares the dialect with the engine, and fetches rows from the cluster, which fails under faults and after an expiry. |
| DuckDB or PostgreSQL | written by others | Rounds sums and variances differently, has no bounds for estimates, and would keep the fuzzer out of `cargo test`. |
| **the fault run's evaluator** | Shares nothing with the engine, and is exact to the bit. | Knows only the queries that it can describe: no joins, subqueries or text functions. The random queries hold those to PostgreSQL. |

Answers are judged as they come, and not from a history, because retention and `DROP` destroy the listings that say what a snapshot held. About 1% come too late for that, and are counted as not judged.
`now()` is not selected as a column, since that would make every answer differ and keep it out of a cache of whole answers. The judge tries each instant of the request's flight at which a row crosses the window's edge.

## Planted bugs

Commit `0568198` plants five, of which `TALLYFOLD_PLANT` chooses one, and the next commit removes them.

These are the seconds until it was caught, by `--differential 90 --calm` with the seeds 1, 2 and 3, in a release build on a busy machine.
A dash is a run that did not catch it.

| plant | the bug | 8 askers | **24 askers** |
| --- | --- | --- | --- |
| `lag`, a stale entry | A cached answer that is one snapshot behind is served under the newest snapshot's number. | 5, 2, 17 | **1, 1, 10** |
| `expiry`, a stale entry | The kept result of rounds outlives the expiry of a batch. | –, –, – | **46, –, 90** |
| `limit`, a wrong key | The key lacks `HAVING`, `ORDER BY` and `LIMIT`. | 17, 7, 30 | **2, 6, 13** |
| `constant`, a wrong key | The key lacks the filters on `district`. | 39, 6, 93 | **11, 2, 18** |
| `operator`, a wrong key | The key does not tell `>=` from `>`. | 89, –, – | **35, 68, 51** |

An asker mostly waits, for the ledger's tick and for a listing, so three times the askers gave about three times the answers. The short form in `cargo test` is a debug build, and judges
a few times fewer answers. With eight askers it caught `lag` and `limit` in each of three runs, and the other wrong keys in one. So it is a guard against gross errors, and a change to a cache needs the long form.

## What it found

No wrong answer, in 46,000 answers of three runs with faults. It did show that a partial answer `as_of` an earlier snapshot leaves out of its `missing` the batches that have expired since.
The judge had demanded the full count. No promise covers an expired batch, so the judge now takes any count between the two, for such answers only, and [the reference](../docs/sql.md#retention) says so.

## Wrong guesses

- The first `expiry` plant had standing questions ignore the retention's floor, and was not caught. It was no bug: each wave checks the floor again.
- At first a third of all answers were empty, and an empty answer looks like any other. A family's founder must now let some likely rows pass, which leaves about a tenth.
- Three runs with faults had 27 partial answers among them, because every asker was soon waiting for the dark partition. Some askers now never wait, and every third fault darkens a partition.

