# query/a-new-stray-begins-the-partial-again

**Showed.** The queries of `bench --variant corrected` moved 4.65 MB/s at the full scale, where the plain run's move 0.05. No answer was wrong.

**Cause.** A group that only one partition holds is finished there, so the gateway has no states of it. When its key reached a second partition, the gateway began the whole cached partial again.
Moving meters bring districts to new partitions all the time, and both the rate and the size of that grow with the partitions.

**Fix.** From version 12 on, the worker that had finished the group sends its states, once. See [patches](../../patches.md#dashboards).

**Test.** `a_district_that_reaches_another_partition_spares_the_others` in the node's `queries`.
