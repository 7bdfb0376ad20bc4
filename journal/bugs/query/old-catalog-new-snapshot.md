# query/old-catalog-new-snapshot

**Showed.** A query that was under way while a transaction replaced a table read the old table beside that transaction's other rows.

**Cause.** The catalog was taken before planning, and the snapshot after it. Caches and a rising floor moved the snapshot on too.

**Fix.** The catalog records its last DDL. A statement moves past the snapshot of its catalog only while that stays the same. If retention or an erasure forces it on, and DDL lies between, it begins again.

**Test.** `catalog::an_answer_has_the_tables_of_its_snapshot` in the node's `queries` suite.

**Cost.** One field of the catalog. A statement that meets DDL may do without a cached partial.
