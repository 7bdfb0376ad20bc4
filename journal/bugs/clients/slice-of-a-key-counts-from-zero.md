# clients/slice-of-a-key-counts-from-zero

**Found by** an independent check of the last mends.

**Showed.** If a subquery's `indkey[0:indnkeyatts - 1]` keeps the name `indkey`, then `indkey[1]` is the key's second column. In PostgreSQL it is the first (P21). `02dc40cf` gave no row. The reverse also happens: an `indkey` that is renamed by `FROM a AS b(k)`, or by a list of columns over a `*`, counts from 1.

**Cause.** `system/subscripts.rs` [went by names](subscripts-miss-a-renamed-key.md). It did not know that a slice begins at 1, and followed neither renaming.

**Fix.** `system/starts.rs` resolves each name in its scope, through `*`, lists of columns and `USING`, and knows that a slice begins at 1.

**Test.** The case, and `script::catalog_keys` in `queries`.
