# upgrades/outlined-rewrite-is-given-up-twice

**Found by** an independent check. Its lines of code are those of release 0.6.

wrong answer · several faults · P49, D89

**Showed.** 0.5 rewrote three batches of 100 rows by `ADD COLUMN … DEFAULT`. After the upgrade their epoch is outlined, and all rows and manifests are lost. The table had 103 batches with 400 rows, and every answer after the give-up names 106 batches with 700 rows. The case needs `EARLIER`.

**Cause.** crates/ledger/src/sealing/lost.rs:140 counts an outlined epoch as saved by its last snapshot, so none of the epoch that holds the rewrite counts as removed.

**Fix.** The epoch that a table's last rewrite cuts keeps its timeline, as one that a `TRUNCATE` cuts does. If an earlier release has outlined it, each replica of the ledger fetches the timeline back from the manifest within seconds, as for a shorter retention. That costs about 40 KB for each shard of such a table, and three reads of the index every two seconds.

**Not covered.** If the manifest was lost before the upgrade too, nothing tells how many of the epoch's batches came before the rewrite, and the loss is named too large.

**Test.** The case, `upgrades/earlier-outline-hides-a-rewrite` for an outline of 0.5, and `a_rewritten_batch_of_an_old_epoch_is_given_up_once`.
