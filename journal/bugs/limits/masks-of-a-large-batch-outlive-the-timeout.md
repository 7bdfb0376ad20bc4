# limits/masks-of-a-large-batch-outlive-the-timeout, limits/scan-of-a-large-batch-outlives-the-timeout

**Found by** an independent check of the resolver's limits. Release 0.6 holds in the first case.

broken promise · unusual use · P51

**Showed.** One batch of 3.5 million rows has each key twice. After a restart, a lookup of one key got its 503 after 300 ms, and the node worked on for over three seconds.

**Cause.** The lookup made the mask of the whole batch, in some 40 rounds that each pass over it, and no round looks for a cancellation.

**Fix.** A lookup of a few integer keys in a very large tile finds only the losers of those keys. If the key has no time, it reads only their pieces of the list. If it has one, the third such lookup still makes the whole mask, as in other tiles. The main job has no such tile, and pays nothing (reasoned).

**Still open.** A scan needs the whole mask, and goes on making it after its timeout, which the second case shows. To stop between rounds would be easy, but a mask that takes longer than the timeout would then never be made. It needs the finished rounds to be kept, which was not built. The next scan finds the mask cached, if it fits.

**Test.** The first case, and `keyed::limits::a_lookup_in_a_large_batch_reads_only_the_marks_of_its_keys`.
