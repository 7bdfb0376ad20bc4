# An independent check of the operator's tools

It ran a release build of `9e6d0f7a`, and `f9352a16` as release 0.6, for about 35 minutes. It had three cores of a machine with a load of 15 to 80.

## Finds

| case | class | it takes | in 0.6 |
| --- | --- | --- | --- |
| `upgrade-bars-a-lasting-views-history` | lost data | an upgrade, and a view with a retention whose text 0.7 types otherwise | no |
| `earlier-backups-bar-a-second-user` | broken promise | two users of one folder | it fails sooner |
| `lost-retracted-batch-refuses-its-replay` | broken promise | a retracted batch without copies, and a changed default | yes |
| `restore-forgets-a-lost-batchs-retraction` | broken promise | a retracted batch without copies, and a restore | yes |

The first has two forms. `time_bucket('1 day', ts AT TIME ZONE 'Europe/Zurich', "offset" => '06:00')` gets another type, so the view and its table's batches get a 503 `corrupt`. Texts such as `origin => '06:00'` or `m + 1e-40::numeric` get a 400. `finalize` succeeds all the same. The last two finds change no row.

## What held

- **Random histories.** Each of 24 had ten tables with batches, replacements, removals, changes of columns and views. They were backed up again and again, restored, changed and restored once more. Rows, declarations, replays and retractions were compared. About half of the restores lost requests and replies.
- **Upgrades.** Eight of those began on 0.6, and swapped each node to 0.7, back and forth again. Every gateway was asked after each swap of the first two rounds. Backups from before `finalize` were restored by either release.
- **Stored expressions.** 473 fills and views that 0.6 had made of about 120 expressions were compared after the upgrade, after `finalize` and after restores. No fill changed. Views changed only as the changelog says. About 200 views with a retention showed the first find, and nothing else.
- **Going back with large batches.** One node with 256 MiB swapped releases eleven times in two runs, beside corrections of up to 600,000 keys, retractions and erasures. Every sum was right.
- **Rival backups.** Three at once were killed and paused beside deletions and killed restores, in a folder with `--keep-days 0` and in a mock bucket with seven days. Of 64 finished restores each had its snapshot's rows, and 170 checks of listed backups passed.
- **Retiring.** One worker retired onto a disk that filled up, and three retired at once while one was killed. The command waited, said why, and ended once there was room. Three disks were then emptied in turn without a loss.
- **Regions.** A plain and a keyed table were restored whole into two regions, of which one was too small.
- **Losses.** Eleven histories accepted a loss of the ledger, and eleven lost a partition's copies. Three of each began on 0.6. They became healthy, no removed row came back, no key counted twice, and `verify` passed.
- **`readmit`** waited for `finalize`, on a plain and a keyed table with retentions and lasting views. Answers named the loss, also after a restore.
- The `backup` of 0.6 is refused by a finalized cluster.

## The changed tests

Only the first was run. The others were judged by reading.

| test | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| `retired-workers-excuse-seeds` | Yes. There were six voters at once and for six seconds, so three is a passing state. | Yes. It awaits the two voters that its seeds name, and its demand is unchanged. |
| `meets_a_forgotten_district` | Not by P20. It flagged a 410 that sql.md describes, and that is an open bug. | **No.** It excuses that bug. The excuse is narrow and counted, and a case still shows the bug. It should go when that is mended. |
| `deduce_places` | Yes. It went by the meter, though the owner goes by the key, and it ignored the listed sizes. | Yes, and stricter where a placing fits the sizes. If none fits, `placings` drops the sizes without a break or a count, so the journal's "must fill each listed part exactly" says too much. |
| `settle` | Yes. It took the lowest of the watermarks that the probes allow. | Yes, for all that the record proves. One value must fit every answer. A view that always lacks its oldest rows passes if the probes leave just those open, and that is counted. |
| `a_page_that_is_found_far_too_large_is_split` | No, but it is out of date: a batch's marks are now cut into pieces. | Yes. It demands an exact count, and every check of the rows stays. |
| `files_come_from_a_near_replica…` | Yes. It counted all that a paused voter tried to send. | Yes. The near replica must send as many bytes within its site as were lent, and a separate assertion rules out that none were. |
| `batches` in `load.rs` | No, but it is out of date: tables without a time column now get the mark of a file's end. | Nearly. It hides only empty batches of `~cuts`. The test of a damaged gzip file no longer sees a mark that such a file might leave. |

## Leads

- The replay of a lost batch got a 400 for a column that had since been dropped or renamed, in three histories. It probably has the cause of the third find.
- After a replacement was given up and sent again without `replaces`, retracting the batch that it had replaced seemed to name a new snapshot.
- After `accept-loss`, a replaced batch's replay was a duplicate, but a 409 in a restored copy. That advises sending its rows under another identity.
- `kept/` is probably closed to a second user, as `earlier/` is.
- A node of 0.6 once took up to 49 s to be healthy and answer after going back, at a load of 80.
- Not reached: `--predecessors`, secure clusters, a real object store, very large filled batches, losses beside expiry, and a refill of an empty disk that fills up, since that test's disk stayed large enough.
