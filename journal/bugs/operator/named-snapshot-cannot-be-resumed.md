# operator/named-snapshot-cannot-be-resumed

**Found by** an independent check of the operator's tools.

**Showed.** `restore --snapshot N` was killed, and a backup with `--keep-days 0` replaced that snapshot. The same command then said that there was no such backup.

**Cause.** The snapshot was sought among the newest and the earlier manifests, and not among those that restores hold.

**Fix.** It is sought there too. This was mended with [the restore that finished an older snapshot](plain-restore-finishes-an-older-snapshot.md), whose fix took away its only way out.

**Test.** The case.
