# ledger/shorter-retention-waits-for-a-loss

**Showed.** A batch from later today was given up, and the table was then given a retention of 5 seconds. A batch that was saved afterwards still counted after 20 s, and would until midnight.

**Cause.** A loss keeps its amounts by the cohorts that its batches were in, and must expire with them. So [a cohort](shorter-retention-holds-new-batches.md) that had any was not split, and the floor waited until all of it was due.

**Fix.** The leader finds the loss's batches among those that it counts again, by its spans and its single batches. `Command::SplitWithLosses` then gives the loss the same narrow cohorts as the shard, in one step.
Nothing is split unless they add up to just what the loss had. [Two kinds of cohort](shorter-retention-waits-for-a-removed-loss.md) are still not split.

**Test.** The case; `given_up::a_loss_is_split_for_a_shorter_retention` and `given_up::a_loss_without_manifests_is_split_too` in the suite `queries` of `node`.

**Cost.** A new command. A loss takes about a dozen bytes more of the catalog for each new step in which it has a batch.

**Attacked.** An independent check found no fault in the split. It never picks a correction, which has no cohorts, and keeps a loss's sum, so no loss changes its kind; both stories now have a correction too. But [a restored loss](restored-loss-expires-early.md), which is never split, expired early.
