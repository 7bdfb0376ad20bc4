# writes/lateral-merge-takes-other-rows

**Found by.** An independent check of the core.

**Showed.** A `MERGE` whose source read the target's row, by `LATERAL` or in a call of `unnest`, changed 10,000 rows of a table without a key. The other 10,000 were gone (P1, P29).

**Cause.** A removal of over 4,096 rows lists them only by the columns that the statement tests. `MERGE` looked for those in its conditions, and not in its source.

**Fix.** `Target::columns_in` takes the joined relations too, for all three statements. PostgreSQL refuses such a source, but `02dc40cf` ran it.

**Test.** The case, and `a_merge_whose_source_reads_the_target_takes_no_other_row` in `queries`.
