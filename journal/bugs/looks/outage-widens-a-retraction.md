# looks/outage-widens-a-retraction

**Showed.** In four histories, a look back got a 410 though no removal had reached its districts. With a `DELETE`, so did districts of other partitions.

**Cause.** The replicas were asked only once what a removal takes. If none answered, the erasure began anyway, and the gap stayed as wide as the shard or the `WHERE`.

**Fix.** From version 12, [such a partition is held back until it has answered](../../provisional-gaps.md), and its gap is provisional until then.

**Test.** The case, `outage-widens-a-delete`, `restart-widens-a-gap` and `looks-past-random-removals`; `gaps::an_outage_widens_no_retraction` and the story after it, in the node's `queries`.
