# saving/small-disk-moves-forever

**Showed.** A worker with a small disk was given a partition, filled up, lost it, and was given it again, without end.

**Cause.** The plan knew neither the size of a partition nor anybody's room.

**Fix.** Workers report both. A partition moves only to where it fits, and for the sake of evenness only to where it fits twice.

**Test.** `disks::a_partition_is_not_moved_to_a_disk_that_is_too_small_for_it` in the ingest crate's `stories`.

**Cost.** A few more bytes in the reply to a probe.
