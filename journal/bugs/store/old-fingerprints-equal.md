# store/old-fingerprints-equal

**Showed.** Two segments of 516628f, with 800 and 700 rows of one batch, have one fingerprint. The earlier is put back after the upgrade, while the other holders have lost their stores. febcaf38 counts 800 rows.

**Cause.** The metadata of the two are equal, since the erasure left a file of the same size. The ledger and the manifests have only the batch's first digest and count, and an erasure forgets its predicate.
febcaf38 asked the other holders for their counts of rows, which helped only while two of them were within reach.

**Fix.** The [migration](../../migration.md) compares what each holder has left of every trimmed batch, before any is answered from. It waits for the holders until one agrees in everything. A copy that two outvote is fetched again, and any other difference stops the migration.
Afterwards each trimmed batch has a digest, and a node refuses to start with a segment of format 3 or 4 in its store.

**Limit.** If the earlier file was put back *before* the migration, on a sole holder, nothing on any disk tells it from the right one. On two of three holders it stops the third's migration, but those two answer.

**Test.** The case `ledger/old-fingerprints-equal`, `upgrade_mishaps::a_segment_from_before_an_erasure_is_outvoted_in_the_migration_and_refused_after_it`, and `an_old_file_that_is_put_among_the_new_ones_is_refused_and_left_alone` in `migrate`.
