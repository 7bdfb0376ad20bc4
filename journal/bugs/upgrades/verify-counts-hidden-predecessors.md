# upgrades/verify-counts-hidden-predecessors

**Found by** an independent check of recent fixes. No release had it.

**Showed.** Release 0.5 had given up the rewritten batches of a keyed table. After the upgrade, `verify` disagreed with `count(*)`.

**Cause.** Only the reader hid the rows from before the rewrite, and `verify` still counted them.

**Fix.** The hiding is undone. The cost is that [the older bug](earlier-give-up-leaves-null-rows.md) is open again.

**Test.** The case, which needs `EARLIER`.
