# promises/restored-table-refuses-a-late-batch

**Found by** an independent check of the promises. Its lines of code are those of release 0.6.

broken promise · unusual use · P6, P9, P54

**Showed.** A table is restored, and its retention lengthened. A new producer's late batch gets a 410, where the source takes it, in 2 runs of 2. It was a known issue, and is now only a limit.

**Cause.** crates/backup/src/manifest.rs:83. A backup has the floor, but not the used identities. The journal says "It could carry the ranges, but does not."

**Fix.** It is open. This has been proposed: Back them up, and restore them.

**Test.** The case, which is expected to fail.
