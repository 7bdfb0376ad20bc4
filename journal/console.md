# The console

One page of plain modules, built into the binary. Its one library is uPlot 1.6.32 (51 kB, MIT), which has bands built in.

**A band for a quantile.** A distinct count's bound gives a band directly. A quantile's is on its rank, and drawing ±1% of the value
would be false: in the screenshot, the band of a 90th percentile of 0.816 is 0.786 to 0.856. The true quantile at q lies between the
estimates at q − ε and q + ε, so the page asks for those two at the answer's snapshot. That costs two more queries, which the answer's
figures and tree do not include, and the caption says so. Where shifting q might change which rows are meant (a subquery, a window,
`now()`), or the answer is partial, there is no band. Sending the edges with each answer would be exact in all cases, but would make
every client pay for what only a chart needs.

**Escaping.** Nothing is ever parsed as markup: data becomes text nodes. The page's content security policy allows no inline script and no
other host, in case that rule is broken one day.

**The map.** `/v1/cluster` probes every node, so the page waits 5 s between looks, or 60 ms a node if that is more, and stops while hidden.
