# An independent check of the fixes of expiry

It ran real clusters of 212d66af and 02dc40cf, and read 4ded0354, 11219b1a, 70da49a1, a60437a9 and 8c65de71. Every find also repeats at 43df99a2, and holds with its trigger left out.

## What broke

| bug | kind |
| --- | --- |
| [kafka-stops-at-a-views-refusal](../bugs/connectors/kafka-stops-at-a-views-refusal.md) | regression |
| [check-fails-on-a-superseded-row](../bugs/keys/check-fails-on-a-superseded-row.md) | regression |
| [finalize-bars-a-longer-view](../bugs/retention/finalize-bars-a-longer-view.md) | regression |
| [dropped-view-refuses-a-batch](../bugs/retention/dropped-view-refuses-a-batch.md) | regression |
| [view-makes-a-batch-too-large](../bugs/retention/view-makes-a-batch-too-large.md) | regression |
| [undrop-puts-a-view-into-public](../bugs/retention/undrop-puts-a-view-into-public.md) | regression |
| [backfill-leaves-a-lengthened-view](../bugs/retention/backfill-leaves-a-lengthened-view.md) | hole in a fix, lost data |
| [earlier-check-bars-no-retraction](../bugs/keys/earlier-check-bars-no-retraction.md) | hole in a fix |

## What held

- Two runs fed six tables with retentions of seconds, which expired by batch, by row and by key. They went through a rolling upgrade with one step back, `finalize`, and then faults drawn from kills, wiped disks and pauses. A model judged 582 answers of views, and 1,845 looks back were compared with the first answers. None was wrong. Another 6,147 looks back got a 410, whose need was not judged. Fetches and the 410s of `UPDATE` were judged only after `finalize`, and held; 25 `UPDATE`s got a 410 before it.
- 26 statements, mostly DDL, went through old and new gateways of a mixed cluster. All nodes showed the same tables, rows and indexes, also after a step back, after an old node was wiped, and after all were killed just after `finalize`. A transaction spanned `finalize`. Reading found no rule that two releases apply differently.
- About 90 views kept their answers through folds by old, mixed and new replicas, renamed and dropped columns, and a restart. They did so on a new cluster too. Another 210 crossed an upgrade of one node to 43df99a2. The only changes were four views over constants, which 02dc40cf cannot read and the new release can.
- Folds of 4.2 million values in one group, with a retraction, a deletion and an update, kept their counts and sums, with and without a key.
- Folds to which 02dc40cf had given one identity were restored from its backup, from a continued one, and from a backup of the restored cluster. Both runs held.
- A slow restore, ten days after its backup, lost no row from six views.
- No query of 15 read an added default at an old snapshot. A lone `DROP COLUMN` passed beside a feed.

The five commits replace no test's demand. One test of rivals gained a second form.

## Leads

- Those large folds took 113 and 47 seconds, of which 45 and 15 went to tries that the leader gave up. By the code, each new leader begins again with 15 seconds. In the keyed run, one `DELETE` got a 503 just after the load.
- By the code, the wide spans of `Expiries::of_older_table` also keep barring looks back at history, until the batches from before the upgrade have expired.
- A view that was shortened and lengthened before `finalize` probably keeps its high watermark, and still loses rows.
- A row of 50 days outlasted a first retention of 30 days, after `ADD COLUMN … DEFAULT` and an `UPDATE` had rewritten it beside a fresh one.
- `BEGIN; SELECT count(*) …; ALTER TABLE … DROP COLUMN; COMMIT` now gets 40001 beside a feed, and a few of the feed's batches got a 503 during those drops.
- A view's expressions of text made large batches up to three times slower to save, in one run on a busy machine.
- Not tried: full disks, purges under a backup, losses, outlined epochs, and `load` under a view that refuses a row.
