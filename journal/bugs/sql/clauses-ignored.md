# sql/clauses-ignored

**Showed.** `WITH ORDINALITY` after `LATERAL generate_series`, `TABLESAMPLE` of a subquery, `CONNECT BY`, `FOR JSON`, `FORMAT` and `ARRAY`
in a cast, types among an alias's columns, `IGNORE NULLS` in an aggregate, and `DISTINCT` or `ORDER BY` in a plain function were accepted
and ignored. A `JOIN` without a condition gave every pair, and `ORDER BY 'kwh'` sorted nothing.

**Cause.** The parser reads many dialects, and DataFusion passes over the parts of the tree that it does not know.

**Fix.** The syntax tree was gone through node by node, and `syntax/clauses.rs` refuses each such clause. A `LIMIT` of a double that ends in
a half is refused too.

**Test.** `script::meaning` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
