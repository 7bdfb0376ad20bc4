# store/old-log-keeps-erased-rows

**Showed.** Found by a random story: an old file of the log was copied into an erased folder. Its rows did not count, but stayed on the disk.

**Cause.** The start dropped the copies that a segment had too, and so few dead bytes never brought on a rewrite.

**Fix.** A shard that has been erased rewrites its log after each start.

**Test.** `erasure::no_mix_of_those_and_old_disks_brings_an_erased_row_back`, at seed 812, in the store's suite.

**Cost.** One rewrite of at most some tens of MiB for each such shard and start.
