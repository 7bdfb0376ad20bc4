# A check of the operator's tools at f9352a16

An independent check tried backups, restores, `accept-loss`, give-ups, repairs on full disks and regions, on the release build, with 3 to 9 nodes as processes on three cores. It found 13 bugs. Each broke in at least two runs, and its case holds with `CONTROL=1`.

## What was found

| bug | class | it takes |
| --- | --- | --- |
| new-series-deletes-earlier-backups | lost data | one fault |
| slow-backup-sweeps-later-backups-files | lost data | one fault |
| earlier-command-deletes-earlier-backups | lost data | unusual use |
| reserved-name-of-an-earlier-producer | lost data | unusual use |
| forgotten-column-costs-earlier-batches | lost data | several faults |
| forgotten-erasure-costs-trimmed-batches | lost data | several faults |
| purge-names-a-hidden-table | security | unusual use |
| plain-restore-finishes-an-older-snapshot | wrong answer | unusual use |
| shipped-list-has-a-gap | wrong answer | several faults |
| earlier-give-up-leaves-null-rows | wrong answer | several faults |
| outlined-rewrite-is-given-up-twice | wrong answer | several faults |
| drop-schema-floods-the-ledger | crash or hang | unusual use |
| accepted-loss-needs-half-empty-disks | crash or hang | several faults |

Three of them have one cause: a backup deletes files without asking the manifests that stay at that moment. Three others end in the same step of the runbook. If a copy under `set-aside` is not taken back, for whatever reason, `give-up` lists nothing, and the operator is told to move the last copies away.

## What ran

- **A ledger that has forgotten.** Random histories on six nodes wrote to a plain and two keyed tables with views, with parts, retractions, `DELETE`, added columns and erasures. All ledgers were put back, with up to five whole disks, and in some rounds one worker was paused until new batches had been saved. Ten rounds were judged to their end, by scans, views and lookups at each gateway against a model, also without one site. No answer was wrong, but the runbook gave up far more batches than the forgotten removals had touched, 85 in one round. That led to two of the finds. One more round ran out of time.
- **`--predecessors`.** One history had four keyed tables that 0.5 had rewritten, one of them twice, with parts, removals and later fills. One partition lost its successors, and 67 batches were given up with 72 predecessors. The look back that the refusal names was answered. After that, 100 resends, further removals, an old disk, a backup and a restore, no row had a NULL, counted twice or came back, and views and lookups equalled scans.
- **Full disks during a repair.** Ten repairs of an empty, old, damaged or cut replica, or of lost summaries, had between 0 and 9 MiB of room, under writes and erasures. The replica then answered alone. It was right or refused while full, right whenever the cluster was `healthy`, and right once it had room.
- **Rival backups.** Their orders of steps were read, and the one that looked unsafe was run against a bucket on loopback. No random run of rivals was made.
- **Regions.** One of three regions was stopped, destroyed and given up, and its batch was sent again. Answers were right, a backup during the outage waited and left the earlier one sound, and the next one kept that under `kept/`.
- **Tokens.** Twenty statements on hidden tables and views were sent with each of four limited tokens. Two finds came of that, and no row leaked.

## What came of each lead

- A restore without the flag finishes an older snapshot, a `backup` of 0.5 deletes the files of earlier backups, and so does a new series. All three repeat, and are finds.
- After a restore, a table with a lasting view takes rows that are older than its retention for some seconds. That repeats for plain, by-row and keyed tables, but did no harm: the row counted once in the view, and all 24 batches of rows that had been folded before got a 410.
- A replica takes the list of superseded rows of one that has skipped batches. That repeats once a batch is saved after the gap, and is a find.
- `DROP MATERIALIZED VIEW … PURGE` names a hidden table. That is a find.
- A batch that is refused while its region is down claims its new meter, whose lookup then gets a 503 and not 0. That showed in one run. It gives no wrong answer, and has no case.
- Rows that a give-up by 0.5 revived, the doubled size of an outlined loss, and a producer with one of Tallyfold's names all repeat, and are finds.
- `_record.py 661005` ran twice, and broke both times in different ways. Neither break was traced or repeated, so neither counts as a find, and both are open.
  - The first run had 6,148 answers and 3,498 confirmed writes. One batch was confirmed as new twice, 25 s apart, with 3 and then 11 expired rows, and at least two answers of a lasting view had just 8 rows more than the judge expected. That may be a resend after a give-up whose listing the judge missed, or rows that were folded twice. Its record was not kept.
  - The second had 7,283 answers, 3,612 confirmed writes and 8 faults. A complete look back at a keyed table that expires differed in three groups, each with a larger `min(v)` than was due, as if a row were lacking. It may be one of the known bugs of superseded rows. Its record was kept.

## Leads that had no time

- A worker of 0.5 that misses a doubt under version 11 was not tried, nor were workers that all skip batches after a crash of all nodes.
- A file that is written again after damage is not mended for earlier backups. That is only from reading.
- A forgotten wider type, or a forgotten column with a default, may cost batches as a forgotten plain column does. A ledger that has forgotten a new or retired node was not tried, nor one with a retention or with tokens.
- The owner of a schema may loop as in `DROP SCHEMA` whenever a hidden name is in its way, as in `CREATE TABLE` or a rename.
- An earlier backup that a restore holds while `--keep-days 0` is in force may stay listed after its files have gone. That is from reading.
- `retire` beside full disks, `--predecessors` on a restored table or beyond 50,000 batches, upgrades of secure clusters, and delays between regions were not run.
- The leads on speed, memory and space in the lists of owners, regions and the operator's tools were left out.
