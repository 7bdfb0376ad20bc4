# retention/purged-view-returns-with-its-table

**Showed.** An independent check of the core ran `DROP MATERIALIZED VIEW IF EXISTS … PURGE` while the view's table was dropped. It succeeded, and `UNDROP TABLE` brought the view's history back.

**Cause.** A view that had gone with its table counted as absent.

**Fix.** The statement is refused, and says what to do.

**Test.** The case, and `writes.slt` in the node's `queries`.

**Cost.** None.
