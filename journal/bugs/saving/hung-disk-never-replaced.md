# saving/hung-disk-never-replaced

**Showed.** A worker whose syncs never returned stayed a replica, so every batch had two copies. So did one with room for small batches only (saving/nearly-full-never-replaced).

**Cause.** A disk counted as failing only from an error until the next write of any size that succeeded.

**Fix.** It also does while a write, or a read of the scrubber, has not returned for 15 s. After an error, only a write as large as the one that failed clears its name, or a trial once there is that much room.

**Test.** `disks::a_worker_whose_disk_hangs_is_replaced` and `disks::small_batches_do_not_clear_a_disk_that_has_no_room_for_a_large_one` in the ingest crate's `stories`.

**Cost.** None.
