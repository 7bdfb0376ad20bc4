# keys/manifest-outgrows-a-message

**Showed.** An independent check of keys suspected it. On two partitions, each batch of 100,000 rows added 28 KB to a manifest, so an epoch of 8,192 batches of 120,000 rows passes the 256 MiB of a message. That takes a billion rows, so it was not run, and has no case.

**Cause.** A manifest has the positions of its parts' rows, and an epoch ended only by its number of batches.

**Fix.** It also ends at 4 MiB of positions.

**Test.** `parts_with_many_positions_end_their_epoch_early`.
