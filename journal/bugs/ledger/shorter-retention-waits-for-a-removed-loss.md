# ledger/shorter-retention-waits-for-a-removed-loss

What was left of [shorter-retention-waits-for-a-loss](shorter-retention-waits-for-a-loss.md). Nothing was lost, and no answer was wrong.

**Showed.** One of two batches from later today was retracted, both were destroyed and given up, and the table was then given a retention of 5 seconds. A batch that was saved afterwards still counted after 20 s, and would until midnight.

**Cause.** A loss says how many of a cohort's batches had been removed, and not which. Format 3 kept each batch's cohort and not its second. Such a cohort is not split, so the floor waits until all of it is due, for a day at most.

**Fix.** The removed part is counted again from the tombstones and the truncations. We had thought that those may be lost too, but the ledger keeps them until their batches expire. The split goes ahead only if they add up to what the loss says.
The first try read the usual listing of tombstones, which leaves out those of given-up batches, and so changed nothing.

**Left.** A loss from format 3 whose single batches cannot be told from their neighbours still waits, for a day at most.

**Test.** The case, and `given_up::removed_batches_of_a_loss_follow_a_shorter_retention` in the node's `queries`.
