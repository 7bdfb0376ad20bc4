# backups/load-after-a-restore-revives-a-key

**Showed.** An independent check of backups deleted a loaded key and restored its table. The file was then refused as changed, and its copy brought the key back.

**Cause.** `load` took a batch's end in the file from the rows that were left of it.

**Fix.** That of [load-miscounts-a-keyed-batch](../connectors/load-miscounts-a-keyed-batch.md).

**Test.** The case, and that bug's test.
