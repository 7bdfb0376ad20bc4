# inputs/backup-gives-up-on-a-request-timeout, inputs/backup-gives-up-on-an-undeleted-key

**Showed.** One `400 RequestTimeout`, or one key with an `InternalError` in a deletion's reply of status 200, ended a backup.

**Cause.** The library repeats a request by its status, and S3 names these faults only in the body. Uploads were left to the library altogether.

**Fix.** Every request is repeated if the error names one of S3's passing faults.

**Test.** The two cases.
