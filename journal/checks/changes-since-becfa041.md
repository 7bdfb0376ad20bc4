# The changes since becfa041, tried in pairs

Somebody who wrote none of them read the changes for ways to lose rows, answer wrongly or leak, and tried them on running processes. The same person wrote the fixes below, which nobody else has checked. Later commits than e1de9f80 were only read, but for the fix to dates.

## Found

| what | kind | state |
| --- | --- | --- |
| [`merged`, lasting views and lateral subqueries pass a barrier](../bugs/users/barrier-stops-merged-and-moved-conditions.md) | three leaks | mended |
| [New patterns of `to_char` in a mixed cluster](../bugs/users/new-patterns-wait-for-finalize.md) | a wrong answer | mended, at the second try |
| [`current_user` in a view that the token does not name](../bugs/users/barrier-reads-the-user-through-a-hidden-view.md) | an error | mended |
| A scalar subquery, `ANY` or `ALL` over a view with `LATERAL` is refused as "correlated". | an error; the first is older | left |
| A `SERIALIZABLE` transaction that reads a barrier and writes fails if any row of the hidden table changes, and the message names that table. | no more than snapshots' numbers and the view's text tell | left |

## Runs

The first rows of a kind ran before the fixes.

| what | build | result |
| --- | --- | --- |
| A supplier's tour of about 100 statements on both protocols: catalogs, system tables, shadowing by `WITH`, temporary tables and the search path, `SET session_authorization`, `as_of`, cursors, writes and views in its own schema, bound constants that equal the view's | debug, before 50f0a7b0 | found `merged` and the hidden view |
| 39 shapes of query with expressions that fail on another's row, against a table of only the own rows: 17 kinds of view, then 28, and 5 with 60,000 meters | the same | 1,989 right; then 45 of 3,276 leaked; 390 right |
| the same, 28 kinds; 4 kinds with 30,000 meters and little memory for partials | e1de9f80 | 3,276 and 468 right |
| the same with four more shapes, on the PostgreSQL port in Berlin's zone | e1de9f80 | 3,606 right, and 6 refused as above |
| 15 failing expressions over 1.2 million meters, 8 of them in partitioned joins | 50f0a7b0 | right |
| Lookups of two suppliers through barriers, with a filled column; the workers logged 605 point queries | e1de9f80 | right |
| A 413, a lost partition and a give-up, in JSON, CSV's headers, notices, `COPY` and writes | the 413 on 50f0a7b0, the rest on e1de9f80 | no size, time or name |
| 1,122 templates of `to_char` at an earlier and a later gateway | bb7305f1, 50f0a7b0 | the same wherever the earlier answers |
| Random steps against a model, on tables with a key, versions, a key without a time, and none: moved meters, corrections, retraction, replacement, `DELETE`, `UPDATE`, erasure, expiry, added, retyped, renamed and dropped columns, emptied disks. Lookups, windows and `as_of` follow each step, and a backup two in five. Up to eight kept backups are restored into another cluster, and batches are retracted there. | 5 seeds before fills, 12 on e1de9f80 | all hold, with 411 backups |
| Fills by hand: a superseded row that does not fit, replays, views, transactions, a restore, and eight `ALTER`s beside six producers | e1de9f80 | right |
| An `UPDATE` of 16,500 batches, with fills, a second update, erasure, retractions, a replacement, six backups and a restore | e1de9f80 | holds |
| Six collectors, two rival editors and retractions beside dashboards, lookups and windows, on nine nodes that are killed, paused or emptied. DuckDB recomputes each answer at its snapshot. Up to 1.3 million rows. | 2 runs on 50f0a7b0, 5 on e1de9f80 | 5,970 answers right; 194 of the first two runs were not judged for lack of time |
| the same while nodes are killed and upgraded one by one from bb7305f1, and the cluster is finalized | e1de9f80, 2 runs | 2,612 answers right; 7 queries lost their gateway |
| 52 windows, exports and second aggregates against DuckDB, after a `load` of eight jobs whose batches share keys; three types of key, and none; up to 1.5 million rows | e1de9f80, 4 runs | right |
| 16 small loads with `--join-time` and `--leave-out`: again with other flags, after a fill, a growing last line, and bad files | e1de9f80 | right, or refused with nothing saved |

## Runs that failed or showed nothing

- Five runs for fills took an unfinished debug build, whose nodes did not start.
- The first runs of the new cases after the fixes took the former program, since the link had failed on a compiler's cache that an interrupted build had probably damaged. They printed `BROKEN`.
- On e1de9f80 the upgrade's case printed `BROKEN` for dates. It holds with the second fix.
- The first form of the case for `unnest` showed nothing, since the view's own condition moved down first.
- Three tries at a give-up emptied nodes of different partitions, and so lost nothing.
- **Most lookups were no point queries.** A gateway makes those only after some hundred new keys. Four seeds of the model, two runs under load and the suppliers' lookups were then repeated with such keys, and logged 814 to 2,271, 53 and 66, and 605. One try of the last ran out of time.

**Not run:** Kafka's envelopes, which were partly read; buckets; the end of a kept week; power losses and cuts of the network. Whether marks were shipped to the emptied disks was not observed.

## Tests that were changed

| test | verdict |
| --- | --- |
| `save_across_a_loss` (70c65933) | **Not quite as strict.** Its assertions on owners and rows are the same, and the one refusal that it accepts is the documented one of a worker that has been cut off for seconds. But the resend looks its keys up afresh, so such a run need not test the stale reply, and nothing notices if all runs go that way. It should begin the story again after that refusal, and fail if no try gets through without one. |
| the differential judge's twin (c46390ca) | The answer is still recomputed. A twin may now have any instant at which that is right. Slightly weaker: if the second twin gets no answer, a difference is counted as not judged. |
| `keys.py` with a deferrable key; the history's reader of `versions/` | As strict. They follow the documents. |
| `lifetimes::overdue` | As strict. It only keeps an expiry out of its race. |
| `losses::altered`, `removals::many_pairs`, `rewrites::late_version`, `many-batches-are-mixed` | Stricter: right rows are demanded where a refusal was. |
| `corrections::later_version` without `ADD … DEFAULT`; `rewrites::beside`, which is gone | They tested the rewriting that is gone. |
| `lost-part-counts-in-its-successor`, `lost_rewrites` | As strict, on rewrites of the earlier release. The first now runs only with the upgrades. |
| the store's `replica.rs`, the directory's tests, `backup/keys.rs`, `upgrades.rs`, `schedule.rs`, `growth.rs` | As strict, in another form. |
| the settings' documented defaults | Slightly weaker: that of `memory_bytes` is no longer compared. |
| the benchmark's lookup (739c83e2) | It covers 48 hours and not all history, so its figures cannot be compared with earlier ones. |

### What came of the weaker ones

- `save_across_a_loss` begins its story again after that refusal, and fails if eight tries all end so.
- A twin at another instant is asked up to twenty times. Without an answer the difference stands.
- The default of `memory_bytes` is compared as it is without a container's limit.
- The story of a second aggregate now has a worker that dies, and one that hangs, while groups are pulled.
- `keys::beats` was committed with a limit of 200 ms, after 150 had failed. At 150 it fails 19 of 24 runs, whose slowest batches take 150 to 165 ms. The source of that chance was not found, so the limit stays. A missed beat adds 100 ms.
