# retention/longer-retention-breaks-a-stream

**Showed.** An independent check of [floors](../../floors.md) found it. A cursor over a table with `expiry = 'row'` failed with 58000, "rows expired or were erased", when the retention was made longer. No row had gone since its snapshot. On `02dc40cf` it ends well.

**Cause.** A floor begins a new generation, and `has_same_rows` does not find that the snapshot has the same rows in it.

**Fix.** It passes over floors, which take no row.

**Test.** The case, and `streams::beside_an_expiry` in the node's `queries`.
