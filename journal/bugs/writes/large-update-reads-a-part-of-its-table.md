# A subquery in a large update reads only a part of its table

**Showed.** In a table of 300,000 rows without a key, `UPDATE t SET total = (SELECT sum(wh) FROM t)` stored 90,000 and 30,000 in place of 300,000, without an error (P21, D10). `02dc40cf` stores the right sum.

**Cause.** Since `36ace8aa`, `changes_among` in `crates/node/src/writes/batchwise.rs` runs the statement with a few batches in place of the table, in subqueries too. Only a subquery in the `WHERE` keeps a statement off that path.

**Fix.** A subquery anywhere keeps it off. That also mends one that missed its transaction's writes. No release had either.

**Test.** The case, writes/large-update-misses-its-transactions-writes, and `rewrites::a_subquery_of_a_large_update_reads_all_batches` in `queries`.
