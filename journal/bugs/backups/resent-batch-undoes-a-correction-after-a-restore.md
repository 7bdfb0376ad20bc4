# backups/resent-batch-undoes-a-correction-after-a-restore

**Showed.** A given-up batch was sent again to a restored table, and undid a correction and a `DELETE` that had been made there. An independent check of operations found it.

**Cause.** A backup named only the lost identities that had to stay taken when it was made.

**Fix.** It marks all given-up identities. The restored table treats such a batch as older than all others, so any rival or matching `DELETE` gives a 409. That holds without a key too.

**Test.** The case, and `a_given_up_batch_undoes_nothing_that_was_done_after_the_restore`.
