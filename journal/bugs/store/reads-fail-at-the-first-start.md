# store/reads-fail-at-the-first-start

An independent check found this before the migration was released. Its case is in `tests/promises/upgrades/`.

**Showed.** If the reads of `shards/` failed during the first start after an upgrade, all 60 confirmed batches of a single node were listed as lost, though its files were sound.

**Cause.** A file that could not be read counted as not old. The store opened and wrote a new log, and a store with one new file is never migrated.

**Fix.** The start fails if a read has failed and no file has shown the store's format. A current store is known by `shards/lineage`, so it still starts without a log that it cannot open.

**Test.** `a_store_that_cannot_be_read_at_the_first_start_is_migrated_at_the_next`.
