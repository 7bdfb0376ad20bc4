# operator/lineage-passes-for-a-witness

**Showed.** One voter lost its disk, another all but its shards, and the third had missed a batch. The cluster went on, and named no loss. An independent check of the fixes found it.

**Cause.** `shards/lineage` stood in for a high-water mark, though it is only as new as the last table.

**Fix.** Beside a voter that has no mark at all, one without a log counts as a witness only if it has seen the end of the best log.

**Test.** The case, and `voters_that_were_started_without_their_disks_lose_nothing_once_those_are_back`.
