# known/given-up-batch-stays-in-shared-ones

**Showed.** An `UPDATE` of over 16,384 batches moves a row to a [shared batch](../../shared-batches.md), and the row's own batch is then given up. Its retraction is a 409, and changes nothing. The promises do not cover given-up batches, but a smaller `UPDATE` allows it.

**Cause.** The predicate that deletes such rows travels with a tombstone, which also lets a repeat name the same snapshot. The ledger takes no tombstone for a given-up batch, whose position it may not even know.

**Fix.** Open. The gateway could commit a batch without rows that names the origin, and retract that with the predicate. Its tombstone must then be told from one that a client has asked for, which takes a new field. A plain deletion would leave nothing by which to know a repeat.

**Test.** The case, which is expected to fail.
