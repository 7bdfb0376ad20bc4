# upgrades/new-check-bars-batches-at-earlier-nodes

**Found by** [an independent check of typing](../../checks/fifth-check-of-typing-and-the-store.md).

**Showed.** Before `finalize`, an upgraded gateway took `CHECK (n < ANY (ARRAY[5] || ARRAY[2]))`, and every node of release 0.6 then refused every batch. No release had this.

**Cause.** The guard asked whether an old node knows the typed fragment, in which constants are folded. But that node reads the text.

**Fix.** [Such a text waits for version 13.](earlier-workers-fold-a-view-their-own-way.md) A plain view with a new form is still taken, and only the old gateways refuse to read it.

**Test.** The case, and the test in `syntax/definitions.rs`.
