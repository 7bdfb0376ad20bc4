# writes/merge-reads-its-source-anew

**Showed.** An independent check of writes saw a `MERGE` from a view with `LIMIT 5` write six rows.

**Cause.** Each `WHEN`, and `RETURNING`, runs the source again. Only a `LIMIT` in the statement's own text was refused.

**Fix.** All queries of such a write break ties as a `WITH` query does that is read twice. The refusal is gone.

**Test.** The case, and `writes.slt` in the node's `queries`.

**Cost.** A `LIMIT` in such a write sorts its rows by all their columns.
