# known/cut-off-gateway-does-not-wait

**Showed.** With two of three nodes paused, a query with `on_unreachable = "wait"` and 30 s got a 503 after 3.2 s. An independent check of the documents found that they disagreed, and that the fault run had been loosened for it.

**Cause.** A gateway that heard no majority sent every request away.

**Fix.** A query that names `wait` itself is held until its timeout. One that names nothing keeps the early 503, so that its client tries another gateway.

**Test.** The case, `darkness::a_gateway_that_hears_nobody_sends_default_queries_away` in the node's `queries`, and the fault run, whose rule is strict again and has three planted errors.

**Cost.** None.
