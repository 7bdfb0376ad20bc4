# operator/verify-fails-a-resent-part

**Showed.** An independent check of operations gave up a partition of a keyed table, and sent its batches again. `verify` then exited with 1 for a right answer.

**Cause.** Such a batch has two lines in the listing, and was fetched whole for each.

**Fix.** Each line of such a batch is fetched by its own parts, which so keep their rank.

**Test.** The case, and `each_line_of_a_batch_that_was_sent_again_is_fetched_by_its_own_parts` in the crate `verify`.

**Cost.** None.
