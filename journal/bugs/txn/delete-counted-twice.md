# txn/delete-counted-twice

**Showed.** Two transactions were each told `DELETE 1` for one row, and both committed.

**Cause.** The ledger took any deletion, whatever had been removed since its count. A lone statement that was run again at its commit also kept the count of its first try.

**Fix.** A counted deletion fails with 40001 if another came after its count, unless the extents of their predicates are disjoint. A lone one is counted again. On the PostgreSQL port the client gets the count of the try that commits; where the extended protocol has told one already, only a try with the same count commits.

**Test.** `removals::a_row_is_counted_by_one_delete`, in the suite `queries` of `node`; `postgres::rivals::of_lone_deletes_of_one_row_just_one_counts_it` and `a_lone_delete_commits_only_with_the_count_that_it_has_told`, in `end_to_end`.

**Cost.** Of concurrent deletions from one table whose times and `cluster_by` values may overlap, one commits at a time, and the others count again or fail with 40001.
