# ledger/shorter-retention-waits-for-a-loss

**Open.** What is left of [shorter-retention-holds-new-batches](shorter-retention-holds-new-batches.md). Nothing is lost, and no answer is wrong. A loss would have to be counted again with its cohort,
and so would the part of it that had been removed, whose tombstones may be lost too. The timelines of format 3 would have to be made anew from the manifests. Neither has been built.

**Showed.** A batch from later today was given up, and the table was then given a retention of 5 seconds. A batch that was saved afterwards still counted after 20 s, and would until midnight.

**Cause.** A loss keeps its amounts by the cohorts that its batches were in, and a timeline of format 3 keeps each batch's cohort and not its second. Such a cohort is not split, so the floor waits until all of it is due, for a day at most.

**Test.** The case, which CI expects to fail.
