# backups/hold-without-a-marker-is-dropped

**Showed.** A restore's first statement failed, and a backup ran. The next run restored the later snapshot, which lacked a purged table. An independent check of operations found it.

**Cause.** A hold counted only with its marker in the cluster, since that is how a restore is abandoned.

**Fix.** An empty file beside the hold says that the marker is yet to be made. To trust every hold would have an abandoned restore's snapshot restored in place of the newest.

**Test.** The case, and `a_hold_without_a_marker_counts_unless_its_restore_was_abandoned`.
