# replicas/readmit-parts-the-replicas

**Showed.** Two holders were put back from before an erasure while the third was frozen, and one of them was readmitted. Once the third woke, no later erasure ended (P32), and answers depended on which replica gave them.

**Cause.** The order was carried out without a word from the other holders. The second replica copied the batch with its removed rows, while the third kept it trimmed. Each later plan of the third then contradicted both others, and its log said `two plans differ` for good.

**Fix.** As for a give-up, every other holder must first say that it lacks the batches. A holder that has them gives them, and the order is then deleted as needless. An old segment also takes the place of no batch that the replica already holds: only its lacking ones are taken.

**Not covered.** [Orders on two replicas at once](two-readmits-part-the-replicas.md) were mended later, and so was [a newer copy that is put back](newer-copy-after-a-readmit.md).

**Test.** The case, `old_files_are_not_readmitted_while_a_holder_may_have_better_ones` and `old_files_are_readmitted_once_the_silent_holder_is_back_without_its_disk`.
