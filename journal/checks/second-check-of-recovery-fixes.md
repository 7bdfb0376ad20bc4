# A second check of the fixes to recovery and backups

An independent check ran real processes of `be0764e1`, `a784ca54` and `d092966a`, beside `02dc40cf`.

## What broke

Each repeated, and held with `CONTROL=1`. The first six hold on `d092966a`.

| bug | kind |
| --- | --- |
| [Backups end at the upgrade](../bugs/backups/upgrade-ends-backups-after-a-loss.md) | regression |
| [A resent batch is refused after a restore](../bugs/backups/resent-batch-is-refused-after-a-restore.md) | regression |
| [Folded rows lose their last copy](../bugs/backups/folded-rows-lose-their-last-copy.md) | gap in a fix |
| [So do rewritten rows](../bugs/backups/rewritten-rows-lose-their-last-copy.md) | gap in a fix |
| [A second restore revives deleted rows](../bugs/backups/second-restore-revives-deleted-rows.md) | gap in a fix |
| [A lineage passes for a witness](../bugs/operator/lineage-passes-for-a-witness.md) | gap in a fix |
| [So do two](../bugs/operator/two-lineages-pass-for-witnesses.md) | gap in a fix |
| [An earlier leader revives a token](../bugs/operator/earlier-leader-revives-a-token.md) | gap in a fix |
| [A view's name passes for a restore](../bugs/backups/views-name-passes-for-a-restore.md) | regression |
| [A restore stops halfway before `finalize`](../bugs/backups/restore-begins-before-finalize.md) | gap in a fix |
| [`load` saves 1234 as 1.234](../bugs/connectors/load-doubts-a-last-comma-and-guesses-a-point.md) | regression |
| [A grown file loses a postcode's zero](../bugs/connectors/grown-file-loses-a-postcodes-zero.md) | gap in a fix |
| [An Avro field's decimal is read as text](../bugs/connectors/kafka-misses-a-fields-decimal.md) | gap in a fix |

## What held

- **Checkpoints.** In 45 rounds under load, all nodes were killed, and one copy was flipped, cut or deleted wherever there were two. No batch was lost, and no file kept an erased value.
- **Faults under load.** Seven runs had 441 kills, pauses, lost disks and damaged checkpoints, and restored 501 backups. In four, each start, backup and restore drew its release at random. Backups failed only when their gateway was down. An eighth run broke in its own script, while deleting a folder.
- **Sound clusters.** None stayed stopped after 94 foundings that were killed midway, or one lost disk among two to four nodes. Two earlier runs failed because they left out `cluster init`.
- **Going back.** `02dc40cf` ran on the folders after a presumed loss had been accepted, and refused the revoked tokens.
- **Replays.** 25 random runs gave up a partition, restored once or twice, and replayed all batches. None revived a row, undid a correction or confirmed a batch that lacked rows.
- **`kept/`** was restored from a folder and from a mock bucket, also one that cannot copy. Inherited losses expired, and no look back read half a restore.
- **Kafka.** 60,000 tombstones became as many dead letters.

## Replaced demands

- `test_only_files_that_have_changed_are_moved` is stricter, since the default must read every file.
- `backup-after-a-give-up` is as strict: it still wants all rows, and now also a backup that finishes.
- The half second that `HungLeader` allows for a hand-over was not reviewed.

## Seen, without a case

- `TRUNCATE` of a restored table without batches does not bar the replay of a given-up one, also on `d092966a`.
- Once, `accept-loss` at a survivor on `02dc40cf` left the presumed loss uncommitted. After a restart on that release, answers named no loss.
- Since `22900a48`, a cluster waits if one voter is empty and another, which lagged, has had its `ledger` moved away. The third had everything.
- Beside decimal commas, `load --create` saves a late `01,10` as 1.1, and rounds a late `9.007.199.254.740.993`.
- A backup after an accepted loss also fills `kept/`, which `docs/backup.md` does not say.

## Not tried

- `3879fa73` was only read, for lack of a binary that needs a migration.
- A full disk or a power loss between the two copies of a checkpoint, or while `kept/` is made.
- A backup through a gateway of `02dc40cf` after a give-up. By the code, it keeps nothing.
