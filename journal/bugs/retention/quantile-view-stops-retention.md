# retention/quantile-view-stops-retention

**Showed.** In an independent check of retention, no row expired under a view with `approx_quantile`, since one group had 4 million distinct values.

**Cause.** Such sketches are folded from exact histograms, so that replicas agree, and a step was never divided.

**Fix.** From version 11, a gateway whose fold is too large halves the shard's batches by their snapshots until each part fits. Each part gets states of its own, and all count in the one entry. The gateway chooses the parts, so the replicas still agree.

**Test.** The case, and `state_tables::a_group_beyond_the_memory_is_folded_in_parts` in the node's `queries`.

**Cost.** Each halving follows a fold that has failed. The batches of one snapshot are [divided otherwise](one-commit-stops-retention.md).
