# edits/short-default-stops-a-restore

**Found by** an independent check of [the restore of very large filled batches](added-default-stops-backups.md). It is open.

**Showed.** A batch of a million rows gained a default of 200 characters, or twelve `DECIMAL` columns. Its backup succeeded, and the restore failed with a 413. Defaults of 100 and of 2,500 characters were restored.

**Cause.** A backup marks a batch to be restored without its fills only beyond 256 MiB of text. A restore takes 192 MiB, and columns of a fixed width are not counted at all.

**Proposed fix.** Count the filled bytes of every type, mark a batch from 32 MiB on, and stream no file that has such a mark.

**Test.** The case, which is expected to fail. So is `edits/long-default-before-a-new-type-stops-a-restore`.
