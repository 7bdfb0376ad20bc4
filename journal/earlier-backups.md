# Earlier backups stay for a week

A destination held one snapshot, so the scheduled backup after a mistaken `DELETE` replaced the only good one. At one backup every five minutes, nobody is fast enough.

| question | taken | left, and why |
| --- | --- | --- |
| where former files lie | They move to `earlier/`, by a hard link or a copy within the bucket, and get a suffix. | Where they were, a pattern over the table's folder would count rows twice. With their own names, so would `**/*.parquet`. |
| a whole copy of each | No. A restore looks for a file in its usual place, and then in `earlier/`. | 2,016 copies a week. |
| from when the week counts | From the backup's replacement, by the destination's clock. | From its snapshot, a monthly backup would go at once. The command's clock [has ended a hold](bugs/backups/fast-clock-ends-a-hold.md) before. |
| which files go | Those of the due manifests, less those of their neighbours that stay. | Reading all 2,016 manifests at each backup. That is done only if one is damaged. |
| the setting | The destination remembers `--keep-days`. | As a mere flag, one backup by hand would delete a month of history, or keep erased rows. |

Erased rows therefore stay in a destination for a week after the first backup that lacks them, and each backup says so.
A bucket with versioning keeps them for longer. It shows by the version of the manifest's object, which needs no further right, and each backup warns of it.
