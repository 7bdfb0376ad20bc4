# scans/lookups-let-a-delete-revive-a-version

**Found by** an independent check of scans.

**Showed.** After 1,500 lookups of other meters, a transaction deleted one meter's rows. A batch brought an outranked version before the commit, the commit succeeded, and that version counted from then on.

**Cause.** A write checks itself by streams of superseded rows, or of the rows saved after a snapshot. Only a cursor can give those. Once a table had had many lookups, such a stream was answered as a point query, which drops both terms.

**Fix.** A read with either term is never a point query. The other shortcuts need the cache, which no such read uses. Those checks take a cursor again, as they do before any lookups.

**Test.** The case.
