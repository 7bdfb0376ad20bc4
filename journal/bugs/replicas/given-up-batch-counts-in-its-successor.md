# replicas/given-up-batch-counts-in-its-successor

**Found by** an independent check of operations.

**Showed.** A column was added with a default, and only the segment from before that was lost. The rows all counted, but a resend got a 409 that said to use another identity, which doubled them. `02dc40cf` does the same.

**Cause.** The verdict on a given-up identity did not look for the batch's [successor](../../rewriting-batch-by-batch.md).

**Fix.** If the successor of the last rewrite is whole, a replay is a duplicate. Where no digest shows that it is a replay, the 409 says that the rows count.

Its fetch and its retraction go to that successor too, and answers [name no loss](rewritten-rows-are-given-up-twice.md). Listings show the successor's own identity.

**Updated rows** were doubled in the same way, by `replicas/advised-resend-doubles-updated-rows`. A refusal now searches for them as a retraction does. If some count, it names their batch, and says to retract the given-up one first. If a statement may have mixed them with others, it says that.

**Test.** Both cases, `upgrades/lost-part-counts-in-its-successor`, `a_given_up_batch_whose_successor_counts_is_a_duplicate` and `the_refusal_of_a_resent_batch_names_its_moved_rows`.
