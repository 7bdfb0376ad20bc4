# tools/backup-two-at-once

**Showed.** A backup that stalled after replacing the manifest deleted the next backup's file.

**Cause.** Checking, replacing and deleting were three steps with nothing to order them.

**Fix.** A manifest replaces only the one that its backup began from: by a conditional write on S3, and under a file lock in a folder. What is to be
deleted is listed before that. Each file carries the generation of the manifest that it was written for, so a later backup neither makes nor adopts a
file that an earlier one may still delete. No lease is involved. A destination whose manifest is deleted by hand counts generations afresh.

**Test.** `backup::mishaps::a_manifest_is_replaced_by_one_backup_at_a_time_and_none_adopts_what_another_deletes`, end to end.

**Cost.** The manifest has format 2, which 516628f does not read; format 1 is still read. A folder needs file locks, and a bucket conditional writes.
