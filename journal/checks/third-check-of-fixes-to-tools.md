# A third check of the fixes to the tools

An independent check of recovery, backups, `load` and Kafka, on separate processes of a release build of `4e6de9a2`.

## Replaced demands

| demand | judgement |
| --- | --- |
| the simulation's `blackout` | As strict about data. It no longer demands service without the only member that does not vote, which was a documented limit already, and which X29 forces. |
| the simulation's `relapse` | As strict within the fault model, which excludes most voters losing their disks. It never ends that wait by `accept-loss`. |
| `scripts/alter.slt` | As strict. The old demand contradicted P9. |
| ledger/founded-under-slow-clocks | Weaker than the old case, but just what X39 grants. It also demands that the gap is named. |
| the limit on late rows after a longer retention | Weaker than P6 and P9. It is the rest of X18, and belongs among the open bugs. |
| the limits on a lost index and on `set-aside` | Both begin where no good copy of an index or a manifest is left. Judged by reading only. |

## What broke

Each case failed twice of two times, and held with `CONTROL=1`.

| case | kind |
| --- | --- |
| [connectors/load-creates-no-table-in-a-schema](../bugs/connectors/load-creates-no-table-in-a-schema.md) | regression |
| [backups/restore-bars-all-retractions](../bugs/backups/restore-bars-all-retractions.md), upgrades/finalize-bars-all-retractions | regression |
| [operator/resent-part-gets-other-values](../bugs/operator/resent-part-gets-other-values.md) | two regressions and a hole in a fix |
| [upgrades/earlier-restore-refuses-a-blanked-batch](../bugs/backups/earlier-restore-refuses-a-blanked-batch.md) | regression |
| [connectors/kafka-stops-at-a-renamed-and-widened-column](../bugs/connectors/kafka-stops-at-a-renamed-and-widened-column.md) | a hole in a fix |

## What held

- Eighteen tables with drops, new types, updates and deletions went through two backups and restores, from six nodes and from an upgraded one. No file had a dropped value. Rows, replays, fetches and `verify` agreed, and so did retractions but for the bug above.
- Rotated files counted once after nine series of changes, and half lines after seven, with and without a key.
- `load` named the line that a view refuses, and the mended file added the rest.
- For 45 s, six nodes met 17 kills and pauses while two growing files were loaded by runs that were killed too. All 22 backups restored the right counts and sums, and a blanked batch's replay was a duplicate.
- Nested Kafka fields under another name, or in something that is no object, became dead letters.
- Ten existing cases of recovery and backups held.
- The only worker without a vote was replaced and came back. It was given a partition again, and no answer lacked a batch when the voters were put back.

## Seen once, without a case

- A table that `02dc40cf` made with `--create` has no comment, so `01067` is saved as 1067.
- After a column with decimal commas becomes `TEXT`, its unchanged file is refused as changed.
- A consumer of CSV stops at a dropped column. After a rename and a new column of the old name, its field goes to either, by whether a record came between.
- On `dccd85e6`, `verify` exited with 1 on restored tables with a retyped column after a retraction. That did not repeat on `4e6de9a2`.

## Not tried

- `fee52894`, of which there was no build. Its note of the excused has no date, so it outlasts 30 s if the node is down, or the disk is copied meanwhile.
- A rebuilt replica of a compacted topic, and nested fields in Avro.
- A `load --create` that is killed, or has a rival, between making the table and its comment.
- `0cd76eeb`, beyond its own case.
