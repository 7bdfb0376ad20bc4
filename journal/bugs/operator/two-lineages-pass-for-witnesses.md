# operator/two-lineages-pass-for-witnesses

**Showed.** Two voters lost all but their shards, and the third had missed a batch. Answers lacked it and named no loss. An independent check of the fixes found it.

**Cause.** Each lineage passed for a high-water mark, so none seemed lost.

**Fix.** A voter also asks whether its own replica has a mark, which no lineage raises.

**Test.** The case, and `voters_that_were_started_without_their_disks_lose_nothing_once_those_are_back`.
