# replicas/rewritten-rows-are-given-up-twice

**Found by** an independent check of operations.

**Showed.** A batch of 10 rows was rewritten by `ADD COLUMN … DEFAULT`, and all copies were lost. The give-up and every later answer named 2 batches and 20 rows. `02dc40cf` does the same.

**Cause.** A loss counts a batch and its successor alike.

**Fix.** From version 12 on, a loss counts every batch from before the table's last rewrite as removed, as it does those from before a `TRUNCATE`. Answers, backups and lasting views leave those out already. If only such batches are lost, the leader lets go of them by itself.

It was a wrong guess that this needs an amount of its own. Three readers had taken `removed` for the ledger's tallies of retractions, and each was small:

- A partial answer now counts the tombstones one by one in a table that has both a rewrite and a loss.
- A look back from before the rewrite is a 410, since it needs those batches.
- The split for a shorter retention tries each earlier alteration as the boundary, since the history does not say which were rewrites.

**Not covered.** An outlined epoch that has lost its manifest keeps no snapshots, so the one that holds the rewrite counts whole. A loss that was recorded before version 12 keeps its number.

**Test.** The case, `a_rewritten_batch_is_given_up_once`, `a_batch_whose_successor_counts_is_no_loss` and `a_rewritten_loss_follows_a_shorter_retention`.
