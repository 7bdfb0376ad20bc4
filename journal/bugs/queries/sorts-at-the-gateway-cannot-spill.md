# queries/sorts-at-the-gateway-cannot-spill

**Found by.** A lead of an independent check of queries, which was then run.

**Showed.** In 256 MiB, `ORDER BY` over 3 million groups with an `OFFSET` of 2.5 million got a 413. So did two windows over 1.5 million groups.

**Cause.** DataFusion keeps a sort's first rows in a heap, which cannot spill. A full sort spills only once the pool is full, and then needs more to merge.

**Fix.** A sort for over 65,536 rows sorts all, and merges have [a second pool](../sql/overdrawn-pool-refuses-other-steps.md) of twice the size, since they take over a sort's rows. One and a half times was too little for rows of one `INT`. The sandbox's allocator still bounds the node.

**Test.** `spills::a_sort_for_many_of_its_first_rows_spills` and `two_sorts_both_find_the_memory_to_merge` in `sql`.

**Cost.** None.
