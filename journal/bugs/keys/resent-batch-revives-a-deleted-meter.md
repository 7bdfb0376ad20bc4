# keys/resent-batch-revives-a-deleted-meter

**Found by.** An independent check of the core.

**Showed.** A given-up batch of a keyed table was sent again, and brought back a meter that had been deleted meanwhile.

**Cause.** The `DELETE` recorded only the keys that it had found, and no query sees a lost batch.

**Fix.** In a table with losses, a `DELETE` also records its own `WHERE`, if the ledger can keep that. In a keyed table it can if the `WHERE` reads only the key.

**Test.** `given_up::a_keyed_delete_bars_the_retry_of_a_batch_that_it_could_not_see` in `queries`.

**Cost.** None.
