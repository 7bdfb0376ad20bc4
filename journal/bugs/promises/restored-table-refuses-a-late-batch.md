# promises/restored-table-refuses-a-late-batch

**Found by** an independent check of the promises. Its lines of code are those of release 0.6.

broken promise · unusual use · P6, P9, P54

**Showed.** A table is restored, and its retention lengthened. A new producer's late batch gets a 410, where the source takes it, in 2 runs of 2. It was a known issue, and is now only a limit.

**Cause.** crates/backup/src/manifest.rs:83. A backup has the floor, but not the used identities. The journal says "It could carry the ranges, but does not."

**Fix.** From version 13 on, a backup has the used identities of each table that has or had a retention, with their floors. They are the last thing that a restored table gets, and replace its own list, of which they are a superset. A refusal at any inherited floor but the highest is always marked as in doubt, since no node can cut a batch there.

They add about 20 bytes a producer to the manifest, and as much for each floor (reasoned). The format stays, since an earlier release skips the field and doubts as before. So does this one for an earlier backup, and for a list of over 2 MiB, which takes tens of thousands of producers and several floors.

**Test.** The case, and `promises/restored-table-tells-late-from-expired`, which also sends the expired batches again.
