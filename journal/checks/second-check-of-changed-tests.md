# A second check of changed tests, and of late fixes

## Demands that changed since `80438098`

The verdicts are by reading. Pure additions are left out.

| test | change | verdict |
| --- | --- | --- |
| `historian/upgrade.py` | It finalizes right after the migration. | **Weaker**: no later fault meets the new binary before that step. |
| `historian/rolling.py` | It demands only the log lines that the binary contains, and a higher version. | **Weaker**: a reworded line drops its demand silently. `benchmarks/rolling-upgrade` still has it. |
| `postgres/holdings.rs` | 58000 for 72000 | **Weaker**: any outage has that code. It should also demand the message. |
| `only_a_batch_that_an_update_has_taken_from_stays` | The retraction succeeds and takes the rows. | Stricter, but **weaker** for the remaining 409, which is no longer demanded after an erasure. |
| `simulation/outages.rs` | A leader may be absent for 500 ms before one outage. | Looser, but it only picks a victim. |
| `no_updated_row_outlasts_a_retraction_beside_it` | No refusal passes. | stricter |
| `tools/rewritten-batch-cannot-be-retracted` | Without a key, 200 and exact sums for 409 | as strict |
| `judge/lasting.py` | An updated row dies with its batch, and a 410 needs a reason. | stricter |
| `judge/retracing.py` | Districts and expiries are judged. | stricter |
| `trial.py` | All tables must also be `done`. | stricter |
| `test_bucket_faults.py` | No `GET` only with `--trust-etags`; all by default | as strict, for the new default |
| `postgres/drivers.rs` | `NUMERIC` for `FLOAT8` | as strict |
| `kafka/tests.py` | both policies | stricter |
| `large_group`, `a_batch_in_parts…`, `load/again.rs`, `load/altered.rs`, `introspection.rs`, `wal.rs`, `bare_majority.rs`, `backup/mishaps.rs` | more inputs or assertions | stricter |
| `sql/shrinking-recursion-loses-its-digits` | Added after `80438098`, and deleted with its fix | given up; the error in a quotient's 16th place stays |

All the weaker ones but `holdings.rs` have since been tightened.

## Runs

They used builds of `ffade0d4` and `e03d4c76` on a busy machine.

| trial | result |
| --- | --- |
| A `DELETE` that finds no row, under a retention | It [fails transactions](../bugs/retention/empty-delete-fails-a-transaction.md) and [bars resends](../bugs/retention/empty-delete-bars-a-resend.md), each in 3 runs of 3. The controls and `02dc40cf` hold. |
| Looks back, fetches, cursors and 1,100 further deletions after it | Held. A first script stopped at an unsupported `FOR UPDATE`. |
| Erasing expired batches by eight kinds of statement, in four kinds of table | No file kept the value. A ninth kind is not supported. |
| New readings beside corrections | Batches of 10,000 rows [starve](../bugs/overload/corrections-starve-large-live-batches.md). Those of 100 and 1,000 took under 2 s. |
| Six producers of a keyed table, with a kill and a pause, and without | The sums were exact. The first answer took 7 and 46 s. `02dc40cf` gave none in 50 s. |
| Updates of a million rows, then 1.6 million corrections | In two runs no count came for 30 s, and in a third for 54 s, after which it was right. On `ffade0d4` and `02dc40cf` an `UPDATE` also timed out. |
| Backups after a give-up and after its restore | One backup was kept, and it restored whole. Lost keyed batches get a 409 after the restore. |
| One voter without its disk, its ledger or all but its rows: alone, in a blackout, and beside a late voter | All 12 served within a second of the last start, with every row. |

## Leads

- Readers still wait long after a few million corrections.
- Before `finalize`, an accepted loss may have every backup kept if all tables are younger than it.
- Not run: the fix `e8a00cae`, `965b5fa7`, the version check of `e03d4c76`, `8a6ed660`, `9da0f88b`, the alignment of segments, and an inventory from a worker that reaches no gateway.
- Since `e8a00cae`, `Removals::may_have_trimmed` forgets an erased trim. A partial answer goes by it for `missing`.
