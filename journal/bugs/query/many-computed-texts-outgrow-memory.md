# query/many-computed-texts-outgrow-memory

**Showed.** Four queries that each made 300 texts of every row took a node of 512 MiB to 4 GB.

**Cause.** Each text was computed once for each word of the tile's dictionary, and only the dictionaries were metered. The sort then spelled out 8,192 rows at once, and copied them twice.

**Fix.** Rows that are not sorted as columns are spelled out a megabyte at a time. That alone left 760 MiB, since single rows had 30 MB. So the copies of a large computed row are reserved in the pool, and a query that finds it empty gets a 413.

**Test.** The case of this name.

**Cost.** Of several queries that compute rows of tens of megabytes at once on a small node, some are refused.
