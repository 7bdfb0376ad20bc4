# Backups to a bucket that falters

**The problem.** Behind a proxy that added faults, a backup to SeaweedFS did this:

| trial | before | now |
| --- | --- | --- |
| 503s | failed after 2 s | Requests are repeated for ten minutes, which is within the 15 that a signature lasts. A refused connection at the start still fails in seconds. |
| a slow link | failed, as a request might take 30 s | A download may be silent for 60 s. An upload may take 20 minutes, since the library cannot tell a slow one from a silent server. |
| the manifest is stored, and the answer is lost | "another backup has finished" | It is read back and compared. |
| nothing has changed | all 114 MB were downloaded | No file is. |
| 1,100 old files | 44 s, one at a time | They are deleted in bulk. |

To trust a file's name and size would have been simpler, but would keep one that was overwritten. So the manifest has each file's ETag, which the listing gives anyway.
That does not see decay under an unchanged ETag, for which there is `--read-all`. A folder's ETags say nothing of contents, so its files are always read.

`test_bucket_faults.py` tries each row, with outages of five seconds and an upload of 32. One of minutes is too long for CI.

## Trust is no longer the default

A backup that exits with 0 must be restorable, and [with a trusted ETag it was not](bugs/backups/decayed-file-is-kept.md). So every kept file is read again, and `--trust-etags` brings the fourth row back.
That costs the download of the whole backup at each run, 114 MB in the trial above. To read a share of the files at each run would only bound how many backups are wrongly called good.
