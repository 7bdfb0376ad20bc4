# operator/killed-backup-keeps-erased-rows

**Found by** an independent check of the operator's tools.

**Showed.** A backup to a folder was killed while it put files aside, and was run again. A deleted row then stayed for good in a file named `….earlier#0`.

**Cause.** The library copies by a hard link under a staging name and a rename, and a rename onto a link to the same file leaves the staging name. Files in `earlier/` were deleted only as the manifests that fell due listed them, so no stray one ever went.

**Fix.** Each backup now lists the files in `earlier/`, staging names included, and deletes those that no staying manifest lists. It costs a read of every staying manifest. While one of those is damaged, only the files of the due ones go, since it may yet be put back.

**Test.** The case, and `backup::earlier::what_a_killed_backup_has_left_goes_with_its_backup`.
