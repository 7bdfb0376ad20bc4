# An independent check of operations

It ran a release build of the tree around `b112eaa9`, and `02dc40cf`, as separate processes on one busy machine.

## What broke

Each case failed at least twice, and holds with `CONTROL=1`. The causes are in `bugs/`.

| case | class |
| --- | --- |
| backups/backup-after-an-accepted-loss | lost data |
| operator/damaged-checkpoint-has-no-way-on | lost data |
| backups/load-after-a-restore-revives-a-key | wrong answer |
| operator/accepted-loss-of-two-disks-is-silent | wrong answer |
| operator/verify-fails-a-look-back-past-a-new-type | broken promise, new since `02dc40cf` |
| operator/verify-fails-a-resent-part | broken promise |
| operator/admin-cannot-accept-a-loss | broken promise |
| fleet/last-living-gateway-retires | broken promise |
| backups/undrop-doubles-an-index | broken promise |
| backups/long-name-ends-all-backups | broken promise |
| backups/finished-restore-is-called-undone | broken promise |

## What held

- **Six runs under load**, of about four minutes on five or seven nodes, with kills, pauses, cuts, empty disks and crashes of all nodes.
  Three were rolling upgrades from `02dc40cf`, with 81 changes of release in either direction and a finalization each. Three replaced and retired 31 nodes, two of them in two regions.
  They had 49,000 batches, with updates, deletions, erasures and a view that outlives its rows. 15,000 answers were checked against what had been sent and confirmed, and so were 112 restores of 93 backups.
  One backup failed as all nodes were down. `verify` failed only on errors of its requests, which it does not repeat.
- **47 odd catalogs** were backed up and restored twice over. Each was also made by `02dc40cf`, upgraded node by node, restored by the old command, and read after one node went back.
- **Twins.** Two runs of nine generations gave 16 tables the same random batches, replays, removals and retentions in a cluster and its restored copy. They used incremental backups to a bucket with trusted ETags. Another run compared replays after 17 kinds of change, and led to the case of `load`.
- **50 power losses** of an ext4 destination, 33 of which failed a running backup. Each left a backup that passed `--check`, and none undid a finished one.
- **Formats 1, 2 and 4** restored from the repository's samples. So did 17,000 batches with as many offsets, 2.4 million keys, and declarations of 5 MB.
- **Runbooks**, once or twice each: a site gone for good; a ledger put back; `accept-loss` past growth, a retirement, a finalization, a purge and a fold; the steps after it; a damaged log; give-ups in keyed, dropped and state tables; a new root token and authority.
- New and swapped addresses, growth from one node, a new region, four retirements at once, and old binaries after `finalize`. `cluster init` refuses a region of one worker.

## Runs that failed by their scripts

- The first runs that added or moved nodes left `advertise` unchanged. One never became healthy. They were repeated.
- Two upgrades took `the cluster is at version 10` for an early finalization, four times in all. It changes nothing.

## Leads

- After a give-up, the next backup deletes the last copy of those batches, and the runbook does not warn of it. Seen once.
- A node with an empty folder and a new address was not taken back, even with `has_moved`. The runbook for a lost disk does not say to keep the address. Seen in one run, on three nodes.
- A cluster founded with two nodes does not go on with a new third after one has died. The runbook's "third node" must be a former voter. Seen once.
- A new node may advertise another member's address, and is admitted.
- `verify` fails with a 404 on a table called `..`. Seen once.
- The files of a table from an open transaction were still there 80 s after its gateway had died and retired.
- `as_of` a snapshot in the middle of a restore answers from the unfinished table. Seen once.
- `accept-loss` should undo a forgotten `token revoke`, which the runbook does not mention. Not run.
- A restore plans each materialized view again within 0.1 s, so one near that limit may bar it. Not run.
- Not tried: format 3, of which there is no sample; migrations from before `02dc40cf`; `readmit`; power losses of the nodes' own disks.
