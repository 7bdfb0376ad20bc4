# The fifth check of the core's fixes

An independent check read the fixes of the feed, the audit, the resolver, `readmit`, backups and transactions at `6387e6ee`, and tried them on a debug build for about half an hour, on three busy cores.

## What was found

1. **The upgrade spreads a list with holes** (wrong answer; P61, P13, P65). One replica had skipped batches under release 0.6, and was upgraded first. The two sound replicas threw their lists of superseded rows away and took its list. A count of 60,000 rows became 697,943, in a complete answer of a healthy cluster. The guard on offered lists rests on the audit, which is off until `finalize`. If the replica with holes gets an empty disk before then, the answer stays wrong after `finalize` and restarts. The case showed this in two runs of two, and holds without the skipped batches. Release 0.6 answers rightly in the same state.
2. **An upsert returns half of a commit** (wrong answer; P34, P13). The new check of a transaction's written keys is not made by `INSERT … ON CONFLICT DO UPDATE … RETURNING`, which gave a total of 350 where every commit keeps 300. Release 0.6 has this too.

## What held

- Two replicas had holes and the sound one was upgraded first. Rows were deleted and erased before `finalize`. Both replicas then fetched their batches, and each answered a query and a view rightly alone.
- All three replicas had holes. After `finalize` the 22 batches that none had were listed as lost and given up, and the cluster became healthy.
- Seventeen cases of forgotten ledgers, give-ups, lost manifests, longer retentions, restores, lasting views and `readmit` were run with a further demand: the cluster must be healthy at the end, and again after a worker's restart. No sound replica was called disagreeing. One case ends unhealthy on both releases, since it leaves a lost table without a give-up.
- With round trips of 400 ms, 30 tables, short retentions and steady batches, the cluster became healthy, also after a restart. An erasure ended, and `retire` took 21 seconds.
- The recorded load held for 70 seconds with seed 502, small epochs, kills, empty and old disks and rot. It had 2,022 confirmed writes and 3,065 answers.
- It also held for 60 seconds with seed 503, a retired worker, and a destroyed partition that was given up. It had 1,967 confirmed writes and 2,110 answers. An earlier run on six nodes was set up wrongly, since its fault took half of the voters, and was not judged.
- A run of random writes and backups had killed backups and manifests that were moved away. All 48 listed snapshots passed `restore --check`. An interrupted restore of a named snapshot could be finished, or replaced by the newest, as its refusal advises.
- After a rival changed a written key, `SELECT`, `COPY`, views, `UPDATE`, `DELETE`, `MERGE` and `INSERT … SELECT` all failed with 40001. A rolled-back savepoint and a transaction's own changes to the table caused no false refusal of a read.

## The changed tests

**`a_session_that_is_ended_after_its_commit_is_not_told_of_a_failure` is a little weaker than it need be.** The old test was wrong, since a session that has sent its whole reply rightly ends with 57P01. But the new one allows 57P01 anywhere after the tag, and so also between the tag and `ReadyForQuery`. A driver shows an error in that place as the statement's failure, as the comment in `Connection::ready` says. By reading, the server is right there, but the test no longer guards it. It should allow 57P01 only after `INSERT 0 1500\0Z`.

**`slow-backup-sweeps-later-backups-files` is as strict as before.** Both its narrow and its widened form are broken on release 0.6 in the same way, and the widened one holds now. The narrow trigger cannot fire any more, since the sweep no longer reads a due manifest. The case should also demand that the slow backup ends with 0. Otherwise a change that reads an earlier manifest before it writes its own would be overtaken, never sweep, and pass.

## Leads

- Summaries are shipped to a new replica without an audit of their holder, at any version. Rollups that rest on a wrong list may spread as the list did. This was not tried.
- Until `finalize`, a replica with holes still passes for whole, and the cluster for healthy. The upgrade notes should say that no disk may be emptied and no worker retired before then.
- A comparison gives a manifest one second to be read, and then begins again. A worker whose disk always takes longer would never be healthy, nor collect fenced copies, which erasures wait for.
- One failed call for a partition's tallies ends the whole round of audits, so it also holds up the worker's later partitions.
- `keep_as_earlier` ignores that an earlier manifest is damaged, and so lets files go that only this manifest lists. It also copies an unlisted file over a sound earlier copy without checking it.
- The sweep, repeated keys, large batches, point queries in writes, the lagging voter and two rival orders of `readmit` were only read, or met in the recorded load. No case was aimed at them, and the build with the planted bug was not used.
- `open-bugs.txt` still lists cases that these fixes have mended, such as `ledger/healthy-while-a-voter-is-far-behind`.
