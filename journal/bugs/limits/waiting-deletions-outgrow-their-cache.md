# limits/waiting-deletions-outgrow-their-cache

**Found by** an independent check of the limits. Its lines of code are those of release 0.6.

broken promise · plain use · P44, D76

**Showed.** Single meters are deleted from a table of 60 million rows, on nodes with 256 MiB. The first 36 `DELETE`s take 0.5 s each, the 42nd over 5 s and the 61st 9 s. In a keyed table, a scan of 0.1 s takes 11 s after 56. The cluster says `healthy`, and erases only after hours or 256 deletions. It showed in 4 of 4 runs. By arithmetic, the default memory holds masks for 100 deletions of one day of a dense partition.

**Cause.** By reading, crates/store/src/masks/mod.rs:147 caches one mask for each deletion and tile, in 1/200 of the memory. Beyond that, every scan tries the deletions on all rows again, one by one.

**Fix.** A tile has one mask for all but its three newest deletions, in a cache of its own that takes 1/128 of the memory ([the design](../../limits-of-the-resolver.md)). A look back to before those three has a mask for each deletion, as all reads had. Erasure is no sooner than it was.

**Test.** The case, and `keyed::limits::each_of_many_deletions_is_tried_on_a_tile_once`.
