# ledger/shorter-retention-waits-for-a-removed-loss

**Open.** What is left of [shorter-retention-waits-for-a-loss](shorter-retention-waits-for-a-loss.md). Nothing is lost, and no answer is wrong. The part of a loss that had been removed would have to be counted again
from its tombstones, which may be lost too. The timelines and losses of format 3 would have to be made anew from the manifests. Neither has been built.

**Showed.** One of two batches from later today was retracted, both were destroyed and given up, and the table was then given a retention of 5 seconds. A batch that was saved afterwards still counted after 20 s, and would until midnight.

**Cause.** A loss says how many of a cohort's batches had been removed, and not which. Format 3 kept each batch's cohort and not its second. Such a cohort is not split, so the floor waits until all of it is due, for a day at most.

**Test.** The case, which CI expects to fail.
