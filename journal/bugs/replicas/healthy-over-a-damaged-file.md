# replicas/healthy-over-a-damaged-file

**Found by** an independent check of storage and replication.

**Showed.** After a clean stop, a worker with a damaged segment was `healthy`, and the loss of the other two disks cost batches.

**Cause.** It trusted files whose time of change was older than the stop, which damage below the file system leaves alone.

**Fix.** Every start reads everything before the worker counts as whole. The new `serving` in `/v1/cluster` does not wait for that, and is for rolling restarts.

**Test.** `a_worker_that_was_stopped_cleanly_serves_at_once_and_is_healthy_once_it_has_read_its_files`.

**Cost.** `healthy` follows a clean restart only after four seconds for each GiB. Until version 11 is active, `serving` waits as long.
