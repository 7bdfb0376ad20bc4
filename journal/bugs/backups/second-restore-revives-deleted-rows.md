# backups/second-restore-revives-deleted-rows

**Showed.** Rows were deleted from a restored table, which was backed up and restored again. A batch that had been given up before the first restore then brought them back. An independent check of the fixes found it.

**Cause.** A backup passed inherited marks on unchanged, though it drops the removals.

**Fix.** After any removal, they stay taken. A table without a batch records no removal, so from version 11 on the ledger sees to that at once.

**Test.** The case, and `a_given_up_batch_undoes_nothing_that_was_done_after_the_restore`.
