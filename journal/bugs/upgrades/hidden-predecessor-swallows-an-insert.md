# upgrades/hidden-predecessor-swallows-an-insert

**Found by** an independent check of recent fixes. No release had it.

**Showed.** Release 0.5 had given up the rewritten batches of a table with a version column. After the upgrade a key had no row, its `INSERT` with a lower version was confirmed, and it still had none.

**Cause.** Only the reader hid the rows from before the rewrite. For the resolver they still outranked the new row.

**Fix.** The hiding is undone, so the key has its old row and the `INSERT` is refused. The cost is that [the older bug](earlier-give-up-leaves-null-rows.md) is open again.

**Test.** The case, which needs `EARLIER`.
