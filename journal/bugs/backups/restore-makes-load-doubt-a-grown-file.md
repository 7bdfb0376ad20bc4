# backups/restore-makes-load-doubt-a-grown-file

**Found by** an independent check of the identities in backups. It is open, and release 0.6 does not have it.

broken promise · unusual use · P54, P56

**Showed.** A table's retention grew twice after rows of a file had expired, and the table was restored. `load` then stopped at the grown file, and named `--skip-expired`. Nothing is lost or doubled.

**Cause.** A restored table keeps a sender from dropping younger rows only at its highest floor, so it doubts every producer of the lower ones.

**Proposed fix.** Mark such floors as inherited, and doubt only a batch that has rows at or above the floor which lists it. It was not tried.

**Test.** The case, which is expected to fail.
