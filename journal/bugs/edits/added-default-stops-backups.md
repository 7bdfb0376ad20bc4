# edits/added-default-stops-backups

**Found by** an independent check of changes to tables. Its lines of code are those of release 0.6.

broken promise · unusual use · P8, P40, P53, P57, D93

**Showed.** a table has a confirmed batch of a million rows and 9 MB, on nodes with 1 GiB. It gains a text column with a default of 150 characters. From then on the fetch gets a 413, and the backup of the whole cluster fails after 60 s, in 3 runs of 3. `verify` fails too. A default of 60 characters passes. The same rows in small batches pass.

**Cause.** crates/sql/src/fill.rs:249 computes a fill for a whole batch at once, which takes a sandbox and the memory for queries. Its callers are crates/ingest/src/fetcher.rs:161 and crates/backup/src/worker.rs:287.

**Fix.** Fetches and backups compute fills for about 256 KB of output at a time, and write each slice before the next. With ten times the default, the fetch of 1.5 GB took a node to 58 MiB and the backup to 79.

That backup could then not be restored, since no node takes a batch of 1.5 GB. So where constant fills have taken a batch past 256 MiB of text, the footer names their columns, and a restore leaves those unread and lowers the stamp. The restored table has the same fills. The file still has the values, for other readers.

The fingerprint of a filled batch is now that of its slices, so the first backup after the upgrade may write such parts once more. The main job has no fills.

[A later fix](short-default-stops-a-restore.md) extends that to shorter defaults, and to those that came before a change of type.

**Test.** The case, `edits/long-default-stops-a-restore`, `slices::tests::rows_come_once_and_in_small_slices_however_much_they_grow` and `part_file::tests::the_fills_of_a_very_large_batch_are_left_to_the_restored_table`.
