# A second check of operations

It ran release builds of `80438098` and `02dc40cf`, as separate processes on one busy machine.

## What broke

Each case failed at least twice, and holds with `CONTROL=1`. The causes are in `bugs/backups` and `bugs/operator`.

| case | class |
| --- | --- |
| backups/restored-view-loses-a-late-row | lost data |
| backups/hold-without-a-marker-is-dropped | lost data |
| backups/unexamined-hold-is-passed-over | lost data |
| backups/fast-clock-ends-a-hold | lost data |
| backups/unread-hold-is-overwritten | lost data |
| backups/second-run-resets-a-retention | lost data |
| backups/resent-batch-undoes-a-correction-after-a-restore | lost data |
| backups/backup-after-a-give-up | lost data, though the operator had given the batches up |
| backups/undropped-view-bars-a-restore | broken promise |
| operator/empty-voter-has-only-retired-seeds | broken promise |
| upgrades/upgrade-strands-a-restore | broken promise, new since `02dc40cf` |
| upgrades/earlier-release-takes-a-newer-backup | broken promise, new since `02dc40cf` |

## What held

- **Five rolling upgrades under load**, of four to six minutes, on secure clusters of five to nine nodes, two of them in two regions. They had 105 restarts, which until `finalize` changed the node's release. They also had cuts, pauses, empty disks, crashes of all nodes, five retirements, and a gateway's kill during `finalize`.
  The load was 29,000 batches, with keys, offsets and three kinds of expiry under lasting views, 7,900 `UPDATE`s and `MERGE`s, and 276 tokens that were made and revoked.
  12,000 answers equalled what had been confirmed by their snapshots. They include those of 166 restores into a cluster that was itself cut and killed. The commands of both releases made the backups. A sixth, shorter run held too, with 1,700 answers and 36 restores.
- **A restore that is killed at each of its 57 requests** was finished by a second run, with the same rows, replays and retractions. With a backup in between, that held from the marker on.
- **The samples of formats 1, 2 and 4** were restored with a kill after each request, and had the same rows. After the last request all is there, and a second run says that the names are taken.
- **Power losses** of an ext4 destination, three after each of four steps, left the manifest and the hold.
- **Twins.** 39 random histories gave a cluster and its restored copy the same 1,460 operations, with 165 restores. Five ended at the known retraction of an updated batch. One differed in a 410 just after a retention was lengthened, which was not traced.
- **67 odd catalogs** were made by each release and restored, and those of `02dc40cf` were upgraded too. So were 586 random materialized views, most of them with a retention.
- **Seven golden folders**, of formats 0.1, 3, 4 and 5, kept their rows through `finalize`, a restore, replays, an `UPDATE` of all rows, an erasure and a crash.
- **Both releases side by side.** `differ.py` agreed on 4,690 statements, and `keys.py` on 1,839 answers. The Kafka consumer and `load` of each release took over from the other's. The runbook that puts a ledger back worked, and so did an upgrade by adding and retiring nodes.
- **`readmit`**, with and without a key, was followed by restarts, a `DELETE`, an empty disk, a restore and a fold. Every answer named the loss.

## Existing cases on both releases

240 cases ran with every third node upgraded, and 215 held. 22 showed their own bugs, as may be expected of old nodes and version 10. Two could not be judged, and one ran out of time.

99 older cases ran with a change of release at each start, and 94 held. Two ran out of time, one met an old gateway's refusal of a restore, and one showed its own bug. `tools/retire-last-voters` led to the case of the seeds.

## Runs that failed by their scripts

- The first two upgrades retired nobody, since `cluster retire` does not take `TALLYFOLD_URL` in place of `--url`. One stopped its restores after twelve tries while their cluster was down.
- Two trials of `readmit` did not give up the later batch, and were repeated.
- The first case of the stranded restore had the wrong trigger, and held. The first control of the seeds failed, since `cluster start` wrote them anew.

## Leads

- After `readmit`, a retracted batch counts in answers but is in no backup, so a restore answers otherwise. Seen in both kinds of table.
- That runbook says to `DELETE` before giving up the later batches, but the `DELETE` gets a 503 until then.
- A backup does not sync its deletions. After a power loss, a purged table's files were back (3 of 3).
- Of two restores at once, the loser left its marker once in 16 runs. By the code, that bars the cluster's backups to the same place.
- Restoring a backup of version 11 before `finalize` gives `in_doubt`, and not `unsupported`.
- The changelog does not mark all fixes that need `finalize`, such as those of `keys/earlier-offset-wins` and `clients/drop-takes-a-renamed-view`.
- A gateway of `02dc40cf` has no `serving`, for which the upgrade says to wait. From reading.
- A user's view that is named and worded like a restore's marker is left out of backups.
- Not tried: holds in a bucket, backups of format 3, power losses of the nodes' own disks, a real Kafka consumer under faults, and the runbooks of `accept-loss`, damaged ledgers, waiting migrations and stolen secrets.
