# query/descending-percentile-is-off

**Showed.** `percentile_cont(0.9)` over a descending order gave 1.9999999999999998 where PostgreSQL gives 2.

**Cause.** It was turned into the rising percentile of `1.0 - share`, which rounds.

**Fix.** `PercentileContDesc` counts its place from the top, and interpolates downwards.

**Test.** `script::percentiles` in the node's `queries` suite.

**Cost.** One more statistic in the wire form of fragments.
