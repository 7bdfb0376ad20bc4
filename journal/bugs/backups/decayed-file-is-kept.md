# backups/decayed-file-is-kept

**Showed.** A file in a bucket decayed under its ETag. The next backup exited with 0 and could not be restored. An independent list of the promises named it.

**Cause.** An unchanged ETag was trusted by default.

**Fix.** Every kept file is read, unless the operator says `--trust-etags`. See [the cost](../../buckets.md).

**Test.** The case, and `test_only_files_that_have_changed_are_moved`.
