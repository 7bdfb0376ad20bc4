# query/rename-mixes-columns-in-a-query

**Showed.** A sum took some rows from each of two columns that swapped their names while it was under way.

**Cause.** A worker turned a fragment's positions into names by a newer catalog than the one that it compiled them against.

**Fix.** It does both by one catalog, and so does the restoring of summaries.

**Test.** `catalog::a_worker_reads_one_column_across_a_rename` in the node's `queries` suite.

**Cost.** None.
