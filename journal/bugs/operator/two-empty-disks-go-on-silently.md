# operator/two-empty-disks-go-on-silently

**Showed.** Two of three nodes were started on empty folders, and the third had missed a batch. The cluster went on unasked, and its answers lacked the batch and named no loss. It was found while mending accepted-loss-of-two-disks-is-silent.

**Cause.** A voter with an empty disk counted as a witness that had seen nothing.

**Fix.** The same: such a quorum waits for its folders or for the operator. See [the design](../../accepting-a-loss.md).

**Test.** The case, and `voters_that_were_started_without_their_disks_lose_nothing_once_those_are_back`.
