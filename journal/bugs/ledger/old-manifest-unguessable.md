# ledger/old-manifest-unguessable

What was left of [old-manifest-gone-unlistable](old-manifest-gone-unlistable.md).

**Showed.** A folder of format 3 whose producer had drawn its seqs at random lost every copy of a manifest before it was upgraded. Its rows were served, but the table could not be listed, verified or backed up, and the cluster was never `healthy`.

**Cause.** Stores of format 3 listed no seqs, so which batch had which is on no disk. Only the epoch's digest can tell a right guess, and a few dozen batches have more orders than can be tried.

**Fix.** The [migration](../../migration.md) still tries the guess. If that fails it stops, and on an operator's word gives those batches identities of the producer `migrated~N`.
The old identities are known from the filter and stay taken, so a retry gets a 409 and nothing counts twice.

**Test.** The case, which now gives the operator's word, and `upgrade_mishaps::batches_whose_seqs_are_lost_get_new_identities_and_the_old_ones_stay_taken`.
