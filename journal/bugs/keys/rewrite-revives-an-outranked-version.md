# keys/rewrite-revives-an-outranked-version

**Showed.** A transaction deleted a key of version 5, a batch brought version 2, and the transaction added a column with a default. After its commit version 2 counted (P28, D12). `9384d51c` holds, and `02dc40cf` does not.

**Cause.** `fetch_each` applies the deletion only through its statement's snapshot, so the late row gets a successor. The commit extends the deletion to the late batch, but not to its successor.

**Fix.** The rewrite of a keyed table gets a 40001 if a batch has come since its transaction's first deletion, as it does for one that comes later.

**Test.** The case, and `rewrites::a_rewrite_keeps_no_late_version_of_a_deleted_key` in `queries`.
