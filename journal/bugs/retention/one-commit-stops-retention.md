# retention/one-commit-stops-retention

**Showed.** In an independent check of the core, `ADD COLUMN … DEFAULT` rewrote a group of 4 million values. No row expired after that under a view with `approx_quantile`.

**Cause.** A fold that is too large was divided only between snapshots, and the rewriting had put all rows into one.

**Fix.** The rows of one snapshot are halved by a hash of the columns that the view reads. To divide between batches would leave one large batch too much.

**Test.** The case, and `state_tables::a_group_beyond_the_memory_is_folded_in_parts` in the node's `queries`.

**Cost.** Each part scans the whole snapshot, and has states of its own for every group.

Such a fold can take minutes, and [was then begun again and again](long-fold-is-begun-again.md).
