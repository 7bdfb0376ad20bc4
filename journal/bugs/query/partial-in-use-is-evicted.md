# query/partial-in-use-is-evicted

**Showed.** `bench --scale small --variant kafka` moved 0.8 MB/s in one run and 9 MB/s in the next, nearly all for queries. All answers were right.

**Cause.** Four producers are cut into lanes over eight partitions, so each meter lies in two or three, and each group's distinct meters are a sketch of 16 KB.
The partials of two dashboards then just exceeded a gateway's 42 MB for them. The larger was evicted as soon as it was filled, and the next query gathered it again.
A slow fill made that surer, since an entry's last read was the fill's start. A worker's memos could go the same way.

**Fix.** Evicting what is in use frees nothing, so such entries may [borrow](../../../crates/query/src/cache_budget.rs) up to three times the cache's budget from the pool for groups,
while that has plenty. Beyond that they are evicted as before, and the node needs more memory.

| queries' KB/s, on a busy machine | seed 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| before | 504 | 5,770 | 3,220 | |
| after | | 557 | 735, and 2,240 in a run in which the machine was starved | 394 |

Most of the rest is probably the sketches of ad hoc queries. Only placing rows by their key would remove those.

**Test.** `subtraction::a_partial_in_use_is_kept_although_the_cache_is_full` in `queries`.
