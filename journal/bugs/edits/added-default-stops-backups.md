# edits/added-default-stops-backups

**Found by** an independent check of changes to tables. Its lines of code are those of release 0.6.

broken promise · unusual use · P8, P40, P53, P57, D93

**Showed.** a table has a confirmed batch of a million rows and 9 MB, on nodes with 1 GiB. It gains a text column with a default of 150 characters. From then on the fetch gets a 413, and the backup of the whole cluster fails after 60 s, in 3 runs of 3. `verify` fails too. A default of 60 characters passes. The same rows in small batches pass.

**Cause.** crates/sql/src/fill.rs:249 computes a fill for a whole batch at once, which takes a sandbox and the memory for queries. Its callers are crates/ingest/src/fetcher.rs:161 and crates/backup/src/worker.rs:287.

**Fix.** It is open. This has been proposed: fill and write a batch in slices of bounded output, in fetches, backups and restores. Then a batch stays readable whatever its fills add.

**Test.** The case, which is expected to fail.
