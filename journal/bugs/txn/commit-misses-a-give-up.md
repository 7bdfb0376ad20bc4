# txn/commit-misses-a-give-up

**Showed.** On real processes, an open transaction deleted 20 rows. Seven of their batches were then destroyed, given up, and sent again by their producer. The `COMMIT` was confirmed, and
those seven rows still counted. A `SERIALIZABLE` transaction committed its count of 20 while the table had 13.

**Cause.** A loss changes a table's rows without touching its shards' tallies or its removals, and a commit looked only at those. A batch that is sent again has a snapshot
after the `DELETE`'s count, which spares it. Its identity stays taken only for a `DELETE` that has committed.

**Fix.** For each table whose rows a transaction has counted or must find unchanged, its commit has a step `NoLoss`, which fails with 40001 after a later loss. A correction of wrong rows is one too.
The older steps keep their meaning, since logs that have them are replayed.

**Test.** `losses::a_delete_that_has_counted_given_up_batches_fails` and `batches_that_are_given_up_are_a_change`, in the suite `queries` of `node`.

**Cost.** A new step in the log. A `DELETE` that a give-up overtakes fails, even if it matches no lost row.

An independent check found nothing, by reading, in `DELETE`s that commit by themselves (they count again), tables that the transaction has made, restored losses, and the replay of older logs.
A correction, or the cluster's letting go of removed batches, fails an open transaction too, though no row may have changed; the next try passes.
