# replicas/given-up-batch-counts-in-its-successor

**Found by** an independent check of operations.

**Showed.** A column was added with a default, and only the segment from before that was lost. The rows all counted, but a resend got a 409 that said to use another identity, which doubled them. `02dc40cf` does the same.

**Cause.** The verdict on a given-up identity did not look for the batch's [successor](../../rewriting-batch-by-batch.md).

**Fix.** If the successor of the last rewrite is whole, a replay is a duplicate. Where no digest shows that it is a replay, the 409 says that the rows count.

**Still open.** Answers [name such a batch as given up](rewritten-rows-are-given-up-twice.md), its fetch is a 404, and listings show the successor's own identity. Rows that an `UPDATE` has moved still get the old advice, which leaves it to the producer to know which rows should count.

**Test.** The case, and `a_given_up_batch_whose_successor_counts_is_a_duplicate`. `replicas/advised-resend-doubles-updated-rows` shows what is open, and is expected to fail.
