# query/percentile-over-union-panics

**Showed.** An exact percentile over a `UNION ALL` of large tables made the gateway panic.

**Cause.** Rounds narrowed every histogram but a mode's, also one whose state is merged later.

**Fix.** A histogram is narrowed only if every statistic of it is a percentile.

**Test.** `script::percentiles` in the node's `queries` suite.

**Cost.** None.
