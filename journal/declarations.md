# Schemas, temporary tables and altered columns

**The problem.** Tools could read but not build. dbt built none of its kinds of model, and 43 of 70 everyday tasks gave PostgreSQL's rows.
Nearly all that was missing is declaration. The aim was to add it without the stores, the caches or the scans learning of it.

## Decisions

Unless a row says otherwise, only the chosen option was built. None is on a critical path, and none was timed.

| what | chosen | instead of | it costs |
| --- | --- | --- | --- |
| schemas | one flat list of names, in which `t` of `s` is `s.t` | a pair of names in batches, tokens, backups and `as_of` | A dot in a name is no longer just a letter. |
| temporary tables | ordinary ones in a schema named after the gateway and the session. The gateway drops those whose session is gone, so a goodbye, a broken connection and a kill are one case. | rows in the gateway's memory, which could not be large or join in a commit | They are replicated, and so need a right. |
| renaming what a view reads | a note of the new name beside the view | rewriting the view's text, which was there before: dbt's threads rename tables that one view reads, and conflicted | A backup writes the notes out. |
| a materialized view over a join | a plain view with a flag | a table that `REFRESH` fills, which would be the only stale view | It saves no work. |
| `DROP COLUMN` | hiding it | rewriting batches, whose digests are their identities | The values stay until their rows go. |
| a new type, or a column with a default | a new column and an `UPDATE`, in one transaction | a conversion in every reader of a batch | It fails on a table that is being fed, and [ends retractions](bugs/tools/rewritten-batch-cannot-be-retracted.md) of earlier batches. |
| `TIME` | text with one spelling, which sorts as the time does | a ninth stored type in every coder and summary | a cast for each row that is read |
| `SERIAL` | a producer's offset in the ledger, which is already durable and backed up | sequences | a round of the ledger for a statement |
| a default of `now()` or a serial in a batch | refused | filling it in, so that a retry would have another digest | |
| advisory locks | the ledger's locks, broken ten seconds after their session is gone | accepting and ignoring them, so that two writers would both add one column | |
| indexes | kept in the catalog only; `UNIQUE` only where the key implies it | refusing them, which stops pandas' default `to_sql` | |

## What failed

- `CHAR(1)` as text passed its task, but compares differently beside a trailing space. It was taken out again. The other tasks that are refused need `UUID`, JSON or `'infinity'`.
- `differ.py` found no difference in `to_char` of numbers or in `min` of a `TIME`, because every one was refused, and a refusal is no difference. It now has `--refusals`. With both mended, 65 tasks work.
- dbt passed, and then failed under load: two threads' `DROP … CASCADE` had reached one view, and the later commit conflicted. `DROP VIEW IF EXISTS` now passes over a view that is gone by its commit.
- dbt-core 1.12 downloads a program when it is installed, so CI has 1.11. Telegraf is in neither Debian nor conda-forge, so only its statements are tested.
