# backups/readmitted-batch-is-in-no-backup

**Showed.** After `readmit`, a retracted batch counted in answers, but not after a restore. An independent check of operations saw it.

**Cause.** A store forgets a tombstone once it is erased, and the readmitted file had missed that erasure. Backups and listings ask the ledger, which still has it.

**Fix.** The ledger names the retracted batches when it records the readmission, and the store takes those back without their rows. To back them up instead would have made the wrong answer last.

**Test.** The case, and `old_files_are_readmitted_only_with_a_loss_that_answers_name`.
