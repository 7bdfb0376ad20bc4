# clients/slice-of-a-key-counts-from-zero

**Found by** an independent check of the last mends.

**Showed.** If a subquery's `indkey[0:indnkeyatts - 1]` keeps the name `indkey`, then `indkey[1]` is the key's second column. In PostgreSQL it is the first (P21). `02dc40cf` gave no row. The reverse also happens: an `indkey` that is renamed by `FROM a AS b(k)`, or by a list of columns over a `*`, counts from 1.

**Cause.** `system/subscripts.rs` [goes by names](subscripts-miss-a-renamed-key.md). It does not know that a slice begins at 1, and follows neither renaming.

**Fix.** Open. Give a slice another name.

**Test.** The case, which is expected to fail.
