# A third check of operations

An independent check ran release builds of `9384d51c` and `02dc40cf`, as separate processes on one busy machine.

## What broke

Each case failed at least twice, and held with `CONTROL=1`.

| bug | class |
| --- | --- |
| [Resent parts bar a restore](../bugs/backups/resent-parts-bar-a-restore.md) | lost data, new since `02dc40cf` |
| [A resent part loses a retyped column](../bugs/operator/resent-part-loses-a-retyped-column.md) | lost data |
| [A forgotten `finalize` splits the ledger](../bugs/operator/forgotten-finalize-splits-the-ledger.md) | wrong answer |
| [A promoted voter's ledger is not found](../bugs/operator/promoted-voters-ledger-is-not-found.md) | hang |
| [An empty founder misses the promoted voters](../bugs/operator/empty-founder-misses-promoted-voters.md) | hang, probably of the same cause |
| [An accepted loss is called a failure](../bugs/operator/accepted-loss-is-called-a-failure.md) | broken promise |
| [An earlier table revives a forbidden row](../bugs/operator/earlier-table-revives-a-forbidden-row.md) | broken promise |
| [An emptied batch is fixed by a restore](../bugs/backups/restore-bars-an-emptied-batchs-replacement.md) | broken promise |

## The rolling upgrade

One run of `history.py --upgrade-to`, seed 128778, had five secure nodes, 15 faults, 2,011 writes and 3,884 answers. It failed with eight kinds of break.
One is the restore above. Seven look like known bugs of `02dc40cf`: refused looks back, a row in another schema's table, and values lost in a migration.
Each of those began while nodes still ran that release. They were not traced further.

## What held

- **Both releases side by side.** Two clusters had five rounds each of erasures, updates, folds, empty disks and changes of release. `differ.py` agreed on 2,833 statements, `keys.py` on 2,011 answers, and `shapes.py` on 3,480.
- **A ledger that has forgotten.** Ten random histories had their ledgers put back twice. A model checked the rows after the runbook, replays, further writes and a restore. Among them were a forgotten retirement, whole old folders, workers that kept running, kills during the runbook, two regions and mixed releases.
- **A damaged log** on every voter of one, three, five and six nodes ended in answers that named the loss.
- **One ledger put on a founder** lost nothing, in seven clusters of two to nine nodes.
- **A stolen key.** Three rolling restarts changed the authority and the root token under load. No batch was lost, and the old root token was refused.
- **New addresses** for all of five and of nine nodes.
- **Backups under kills, pauses and cuts**, two at once and often killed, went to a folder that was often full and to a mock bucket that broke off one request in eight. Interrupted restores held their snapshots meanwhile. All 116 restores had the rows of their snapshots.
- **Twins.** 27 histories with give-ups, resends and changes of columns made 81 restores with the source's rows. Their keyed tables had distinct versions, to see past the first bug. Later rows differed only where the restored table refused a write.
- **Views that outlive their rows** counted no resent row twice, and named their losses through expiry and restores. A give-up that had expired into a view still filled `kept/`.

## Runs that failed by their scripts

- Four histories of a forgotten ledger stayed unhealthy, since they left out the step that moves `set-aside` away. One model retracted a keyed batch's updated row, and one restore met a table that its script had left. A further history found the first bug.
- The first controls of two cases still had their triggers.
- Two twins outlasted a time limit, and held when they were run again.

## Leads

- If a batch is given up whose rows an `UPDATE` had moved, those rows stay. By the code its retraction is then a 404, and the advice to send its rows under a new identity would double them.
- By the code, a backup that outlasts an `accept-loss` may mix two histories, since nothing compares its own timeline at its end.
- By the code, a resent part that is read under a former declaration passes later `CHECK`s too. Since the fix for retyped columns it gets a 409, as `operator/resent-part-meets-a-later-check` shows.
- A node with an empty ledger says `the cluster has no workers`.
- The runbook for a stolen root token does not say to revoke the tokens that it may have made.
- After a restore, the repeated retraction of a batch that was removed and given up is a 404, where it was a 200.
- Not tried: waiting migrations and backups of formats 1 to 3, power losses of a destination or of the nodes' own disks, and growth or retirement across regions.
