# An independent check of lasting views, looks back and regions

Eleven features came at once after `7237ef64`. Somebody who wrote none of them added them to the history check, tried them against older ones in `tests/promises/cases/pairs/`, and read each change to a test.
The machine's load was 110 to 235 on 32 cores.

## What was held to be promised

| feature | promise | judged by |
| --- | --- | --- |
| a view with a retention | It has the rows that count and those that counted when they expired, each once. Removals reach only retained rows, and `DELETE` on the view the rest. A query of the table sees no history. A restore and the catalog change nothing. | history; four cases |
| `expiry = 'row'` | Rows go by their own time, never early. A reply counts those that never count. A row from the future keeps no others. | history; a case |
| `as_of` | The answer is that of the snapshot, past erasures and in outlined epochs too. A 410 needs a removal. A time names a snapshot that held at most a minute before. | history; a case |
| regions, homes, growth | A partition stays in one region. Losing a region costs only time. | history |
| directories of recent rows, strays from claims | They change no answer. | a case |
| shared refreshes | They change no answer, and none is stale. | a case |
| restarts in turn, the queue for locks, overload | Nothing is lost, and no update is overwritten. | history |
| partitioned aggregation, coalesced batches, subtraction | They change no answer. | the history's old queries, which do not show that these paths were taken |
| joins whose shares follow changes | Both tables are read at one snapshot. | a case |
| schemas, defaults, checks, `DROP COLUMN`, new types | They change no identity. Checks hold for every write. A token has only its rights. | by hand; three cases |
| Kafka's mappings | Each record counts once, and a key's last one wins. | a case |

No reply tells at which snapshot rows expired. So the judge keeps, for each batch or time, the snapshots that may have been its last, and each reply rules some out. A race with the expiry may end either way, but all replies must agree on which.

## What broke

| break | found by | outcome |
| --- | --- | --- |
| **Lost rows.** With `expiry = 'row'`, rows that expired between intake and commit were confirmed, not counted in `expired_rows`, and never reached the view: 238 of 65,869. | history | mended in `afb63b49` |
| **A lost update.** A keyed `UPDATE` that waited for a fold was confirmed, and the view kept the old value: 115 of 52,200. | history | mended in `afb63b49` |
| **[Removed rows counted](../bugs/tools/rewritten-batch-cannot-be-retracted.md)** after a new type or an added default, and a replacement counted beside its original. | by hand | refused since `776b1e6d` |
| A transaction still saw the history of a view that it had truncated. | by hand | mended in `47d7bee6` |
| A token that could only read a table stopped its expiry for good, by a view that divides by zero. | by hand | mended in `5f9fdccc` |
| `missing` counted superseded rows as lacking. | a case | mended in `afb63b49` |
| An erasure barred looks back at all districts. | history, and by hand | mended for `DELETE` in `afb63b49` |
| [It bars other meters, and the months in between.](../bugs/pairs/erasure-bars-other-months-and-meters.md) | by hand | **open** |
| [An erasure waits for those of other tables.](../bugs/pairs/erasure-waits-for-other-tables.md) | history | **open in part**, and older; its case holds since `ee7fc02d`, but a history still breaks, and the history's limit is unchanged |

We blamed the lost update on the routing of staged rows, which was wrong: we had read newer code than we had run.

These were seen and left:

- An admin's view whose query fails on a row stops its table's expiry, as documented, and the cluster stays `healthy`.
- While a view is dropped, a column that it reads can be dropped. `UNDROP` then fails, and advises to drop the view.
- After `ALTER COLUMN TYPE`, every look back that reads the column is a 400.
- Groups that are older than the view's retention when they are folded were still there after 150 s. By the code they go at its next step.

## Changes to tests

| change | as strict as before? |
| --- | --- |
| `audit.rs` counts superseded rows | Yes. Unkeyed tables are checked as before. A keyed table's stored rows must equal the ledger's, and replicas must agree on those that count. The old demand was false for keys. |
| `bytes_without_moments` | Yes for what those tests are about: no limit has changed, and only the notes of the time are left out. But an idle ledger now grows for ever, and none of them would notice if it grew faster. |
| `is_sent_away` | **No.** A query that was to wait may now be refused early, where `http.md` promises a wait until the timeout. It is narrow: a 503 with one message, at a struck gateway, two seconds into the fault. It does not ask whether that gateway really was cut off from most voters. |
| `the_pool_has_all_that_is_guaranteed…` is deleted with the table of shares | **No.** No test shows any longer that the guaranteed amounts fit the pool. |
| `renames.rs` | Slightly less: it no longer renames a table and a column in one statement. |
| the set-up `sealed` has `detailed_batches = 8` | It gains outlines, and reads fewer sealed epochs through their timelines. |
| `private_by_claims` | It no longer checks the number of keys, which the plan no longer tells. |
| refusals that are gone from `refusals.txt`, `statements.rs` and `views.slt` | They are now features. |
| the greedy run, the differential check, `dead_holder`, `differ.py` | Stricter. |

The history check itself gave way in three places, all for new tables and rules.
A table with rows from the future is trimmed every few seconds, so only its earlier erasures are waited for. A retraction may bar any district, as `sql.md` now lets it bar its partition's. An `UPDATE` of a row past its retention may get a 410.

## The runs

Until `afb63b49` was built, the binaries were developers' own, so their commits are approximate. Those also had a bug in merging groups, which the simulation found and none of these runs did.

| binary | run | result |
| --- | --- | --- |
| about `ddf74b17`, without lasting views | seed 736418, six nodes, the new faults only | P20: the districts. Two kinds of break were the new clients' own: they looked back to before their tables existed. |
| a debug build of about `ca958c61` | seed 577385, four nodes, no faults | the lost rows; P32, as the judge then waited for trimming to end |
| `954bad4f` | seed 280679, 39 faults | the lost rows; two lost updates; 410s for an `UPDATE` |
| `6937f744` | seed 233700, two regions, 41 faults | the lost rows; the districts; 410s for an `UPDATE`; P32 |
| `febcaf38`, then `6937f744` | seed 950493, 29 faults | the lost rows; a lost update; P32 |
| `6937f744` | seed 745508, secure, 41 faults | the lost rows; a lost update; P32 |
| `afb63b49` | seed 294844, outlined epochs, 25 faults | **P32** only; 14,689 answers are right |
| `afb63b49` | seed 718380, 39 faults | **P32** only; 24,360 answers are right, of which 193 looked past an erasure |
| `afb63b49` | seed 140623, two regions, outlined epochs, 27 faults, at a load of 10 to 16 | **P32** only; 22,113 answers are right |
| `afb63b49` | seed 950493, only `kill:all`, with and without the new clients | With them P32 breaks: the erasures take 37 s. Without, they take 12 s and nothing breaks. `7237ef64` did not start, as it lacks `detailed_batches`. |
| `954bad4f` and `6937f744` | 203 and 178 cases | 373 hold. Four are the open bugs, and four were newer than their binary. |
| `afb63b49` | those 203 again, and the new ones | 213 of 221 hold. Six are the open bugs. The truncated view and the token were mended only later, so their cases have not been seen to hold. |
| | the 17 new planted errors | 12 are caught in seed 280679: four went into answers that were wrong already, and a snapshot was made stale by only 50 s. With 70 s, all 17 are caught in seed 294844. That of regions is caught in seed 233700. |

Three new cases first failed by their own mistakes: a model that let expired late rows count, a plan's wording, and a batch under a column's old name.

Not tried were an upgrade between two releases, joins in passes, more producers than have homes of their own, and Avro.
