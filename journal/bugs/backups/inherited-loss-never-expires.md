# backups/inherited-loss-never-expires

**Showed.** A restored table still named a given-up batch after it would have expired, in three kinds of table. An independent check of backups saw it.

**Cause.** Only real batches raised the watermark.

**Fix.** From version 11 on, an inherited loss that is due raises it too.

**Test.** The case, and `an_inherited_loss_expires_with_its_batches`.
