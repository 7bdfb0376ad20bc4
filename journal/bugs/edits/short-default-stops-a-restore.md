# edits/short-default-stops-a-restore

**Found by** an independent check of [the restore of very large filled batches](added-default-stops-backups.md).

**Showed.** A batch of a million rows gained a default of 200 characters, or twelve `DECIMAL` columns. Its backup succeeded, and the restore failed with a 413. Defaults of 100 and of 2,500 characters were restored.

**Cause.** A backup marks a batch to be restored without its fills only beyond 256 MiB of text. A restore takes 192 MiB, and columns of a fixed width are not counted at all.

**Fix.** A batch is marked once it has 32 MiB with its fills, in columns of any type. The part of a keyed batch goes by the size of the whole. A marked batch is read by itself, also in a file whose other batches are streamed. Its stamp becomes NULL if it covers no fill: the first try kept a number there, and the twelve NULL columns before it still took 192 MB.

A stamp covers a table's first columns, so a default could not be left out if a new type came after it: the file lacks the former column, from which that is computed. Keeping that column would have kept values that a `USING` was meant to remove. So the restore converts the present column back, and the backup allows that only if it has tried it on every row. That try computes the fills a second time. The main job has no fills.

**Still open.** If a `USING` or a narrower type has lost some of the former values, a long default from before it is still restored whole. `edits/long-default-before-a-rounding-stops-a-restore` shows it. A file that an earlier backup wrote gets no mark until its batches change.

**Test.** The case, `edits/long-default-before-a-new-type-stops-a-restore`, `edits/large-filled-batches-are-restored-alike`, `unfill::tests` and `part_file::tests::the_fills_of_a_very_large_batch_are_left_to_the_restored_table`.
