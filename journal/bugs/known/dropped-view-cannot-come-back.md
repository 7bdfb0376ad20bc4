# known/dropped-view-cannot-come-back

**Showed.** An independent check of the documents' limits dropped a view that outlives its rows, and then a column that it reads. `UNDROP` was refused, with the only copy of the history still in its grace period.

**Cause.** Only views in use counted as readers of a column.

**Fix.** An `ALTER TABLE` is refused if a dropped view could be planned before it and not afterwards.

**Test.** The case, and `dropped` in `state_tables/catalog.rs` of the node's `queries`.

**Cost.** Such a view must be dropped with `PURGE` before its column can go.
