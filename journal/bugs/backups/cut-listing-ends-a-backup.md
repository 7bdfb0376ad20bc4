# backups/cut-listing-ends-a-backup

**Found by** an independent check of backups.

**Showed.** A connection to the bucket broke in the middle of a listing, and the backup failed at once.

**Cause.** The library repeats a request only until its reply has begun, and `Destination` took its errors as final.

**Fix.** `Destination` repeats listings, reads and deletions after any error of the transport, for the same ten minutes. A listing goes on after its last object.

**Test.** `test_replies_that_break_off_only_cost_time` in `tests/backup/test_bucket_faults.py`.

**Cost.** None.
