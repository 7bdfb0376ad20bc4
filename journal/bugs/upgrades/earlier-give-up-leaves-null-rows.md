# upgrades/earlier-give-up-leaves-null-rows

**Found by** an independent check. Its lines of code are those of release 0.6.

wrong answer · several faults · P61, P49, D1, P65

**Showed.** In 0.5 a keyed table's column is retyped, and the rewritten batches are lost and given up. After the upgrade and `finalize`, the four older rows still count, with NULL in a `NOT NULL` column. Sending their batches again is a duplicate, and mends nothing. The case needs `EARLIER`.

**Cause.** crates/ledger/src/sealing/predecessors.rs:54 seeks predecessors only for a loss that is still to be given up. Nothing looks at losses that 0.5 recorded.

**Fix.** If a loss of a keyed shard has batches of its last rewrite, a reader takes all rows from before that rewrite for superseded. Each of them either has a successor, which supersedes it anyway, or has lost it, and answers name that loss. No file changes, so a look back before the rewrite and a fetch still give the old values. It costs one look at the table for each scan.

| option | verdict |
| --- | --- |
| give the predecessors up at the upgrade | It deletes the last copy of rows that the operator could read the day before. |
| list them for `give-up --predecessors` | Answers stay wrong until somebody acts. |
| let a resent batch take its successor's place | No record has the `USING` or the default that filled it. |
| treat the rewrite as a `TRUNCATE` in the store | The resolver would then mark no predecessor, and backups go by those marks. |
| leave them out in the reader | Chosen. Scans, lookups and rollups all go through it. A backup lists those batches without rows, since a restored table has no loss in any shard. |

**Not covered.** A backup by 0.5 or 0.6 has the rows, and they count in its restore. A hidden row still outranks a later one with a lower version. A gateway that has cached a partial from a worker of the old release keeps those rows in it until it restarts.

**Test.** The case, and `predecessors_that_an_earlier_release_has_left_do_not_count`. `upgrades/earlier-give-up-stays-out-after-all` tries faults, an erasure and a restore afterwards.
