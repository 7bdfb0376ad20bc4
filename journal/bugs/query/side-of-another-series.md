# query/side-of-another-series

**Showed.** After `k IN (SELECT * FROM generate_series(1, 5))`, the same query with another series counted the first.

**Cause.** A series is a table in memory, and a plan's digest has a scan's name but not its rows.

**Fix.** A stage with any leaf but a fragment has no digest, and its side is never kept. Workers still know it by a hash of its rows.

**Test.** `script::sides` in the node's `queries` suite.

**Cost.** Such a side is built for each query.
