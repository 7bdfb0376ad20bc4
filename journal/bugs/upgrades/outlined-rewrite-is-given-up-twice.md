# upgrades/outlined-rewrite-is-given-up-twice

**Found by** an independent check. Its lines of code are those of release 0.6.

wrong answer · several faults · P49, D89

**Showed.** 0.5 rewrote three batches of 100 rows by `ADD COLUMN … DEFAULT`. After the upgrade their epoch is outlined, and all rows and manifests are lost. The table had 103 batches with 400 rows, and every answer after the give-up names 106 batches with 700 rows. The case needs `EARLIER`.

**Cause.** crates/ledger/src/sealing/lost.rs:140 counts an outlined epoch as saved by its last snapshot, so none of the epoch that holds the rewrite counts as removed.

**Fix.** It is open. This has been proposed: Keep in an outline the amount from before a rewrite or `TRUNCATE`, or end an epoch there. For outlines that exist, give `rows_at_most` in place of `rows`.

**Test.** The case, which is expected to fail.
