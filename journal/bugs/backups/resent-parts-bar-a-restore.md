# backups/resent-parts-bar-a-restore

**Showed.** A partition of a keyed table was given up, and its batches were sent again in their first order. The next backup passed `--check`, but every restore of it stopped with a 409, so that no table got its name. `02dc40cf` restores the same history. An independent check of operations found it, and a run of `history.py` met it too.

**Cause.** `restore_rest` saves a resent part through `resent::commit`. A restored table dates the lost part by its batch's surviving one, and has no record by which to know the forerunners that were resent in between. So it takes them for later corrections. The backup's order is final, and needs no such check.

**Fix.** A table that is being restored skips that check.

**Test.** The case, and `parts_that_were_given_up_and_sent_again_are_restored`.
