# keys/erased-meter-keeps-its-expired-rows

**Showed.** An independent check of the core deleted a meter from a keyed table. One of its rows had expired, in a batch with younger rows. Once `system.erasures` said `done`, that row's customer was still in the rewritten segment of all three nodes, in 2 runs of 2. With `expiry = 'row'` and no key it is erased.

**Cause.** A `DELETE` sees only the rows that count. A keyed one lists those keys, any other names only the partitions where it has found some, and one that finds none records nothing.

**Fix.** From version 11, a `DELETE` from a table that expires by row also has all the expired rows erased that its batches still hold. The ledger does that once for each watermark, and it leaves no gap.
To record the `WHERE` beside the list would miss a `WHERE` that reads more than the key, or has a subquery. To trim when the round is scheduled would miss a `DELETE` that finds nothing, and would fail serializable transactions half a second after it.

**Test.** The case, `pairs/deletes-beside-expired-rows`, and `years::a_delete_erases_the_expired_rows_of_a_key` with the two stories after it, in the node's `queries`.

**Cost.** The round also rewrites the segments that the watermark cuts. Such a `DELETE` counts as a removal even if it finds no row.
