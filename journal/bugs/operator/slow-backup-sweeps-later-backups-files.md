# operator/slow-backup-sweeps-later-backups-files

**Found by** an independent check of the operator's tools.

**Showed.** One backup was held up after it had written its manifest, while two later ones finished. It went on, and deleted the files that those had put aside.

**Cause.** A due manifest that a rival had deleted passed for a damaged one. The backup then listed the files afresh, and kept only what the manifests of its stale listing needed.

**Fix.** The sweep lists the files first and the manifests afterwards. A backup writes an earlier manifest before it copies a file, so every listed file's manifest is seen. A manifest that is gone lists nothing, and is not damaged.

**Test.** The case.
