# limits/unordered-feed-outgrows-its-filter

**Found by** a run of [the mended feed](keyed-feed-in-random-order-slows-down.md) on nodes with a quarter of the memory.

broken promise · unusual use · P44, D76

**Showed.** On nodes of 256 MiB the first three million rows in a random order took 5 to 9 s each, and the next four 22 to 47 s. That was a debug build on a busy machine. Every count was right.

**Cause.** The filter of all keys may have 3/256 of the memory, and is not made for a shard with more rows than it can have bytes. That is 3 million rows there, and 50 million with the default memory. Each step then reads the whole history for its keys.

**Fix.** It is open. The filter would have to lie on the disk, in parts by the keys' hashes, so that a step reads two bytes for each stored row at most.

**Test.** The case, which is expected to fail.
