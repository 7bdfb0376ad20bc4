# operator/new-series-deletes-earlier-backups

**Found by** an independent check of the operator's tools.

**Showed.** A damaged `manifest.json` was moved away, as the message advised. The next backup deleted every file that the earlier backups had shared with it, and `--list` still showed them.

**Cause.** Only the files of the previous manifest were put aside, and there was none.

**Fix.** Any file that a backup is about to delete is put aside first if an earlier manifest lists it. Those manifests are read only if the previous one does not explain all such files.

**Test.** The case.
