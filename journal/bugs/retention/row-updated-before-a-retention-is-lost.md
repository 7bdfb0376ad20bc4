# retention/row-updated-before-a-retention-is-lost

**Found by.** An independent check of the fixes of SQL writes.

**Showed.** A corrected row expired as its table got its first retention, while its old batch stayed.

**Cause.** Lifetimes were kept only in tables that had a retention.

**Fix.** They are kept in any table that has a time column and expires by batch.

**Test.** `lifetimes::a_later_retention_spares_a_row_as_long_as_its_old_batch` in `queries`.

**Cost.** None.
