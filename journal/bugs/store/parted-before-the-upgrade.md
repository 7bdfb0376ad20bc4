# store/parted-before-the-upgrade

**Open.** It takes a ledger from a history that was abandoned under 516628f, and no proof can be had:

- That version kept nothing of an erased `DELETE` but its snapshot: no predicate, no count of rows, no digest of what was left. A copy that hashes to the ledger's digest may have had no such row, or may have missed the erasure.
- Its marks name no history. To trust only a store whose erasure is the very one that the ledger lists would refuse the sound case of `it_shares_no_removal_that_it_has_forgotten`, a plain older copy of the ledger, and confirmed batches would have to be given up. Nor would it be proof, since both histories give out the same snapshots.
- A later batch that both list would be good evidence, but an idle shard has none. That has not been built.

**Showed.** On running processes, by an independent check. Under 516628f a node's folder is copied, and a row is deleted and erased. The copy is put back, goes on for longer, has an erasure of its own, and is upgraded.
Then the ledger of the first history is put back, and the loss is accepted. The deleted row is answered, and its erasure is `done`. The answer has the `given_up` entry of any accepted loss.

**Cause.** All that came before the upgrade is of era zero. A store that was erased through a later snapshot of that era passes for one that has had the ledger's erasure.

**Fix.** None. A store whose first erasure came after the upgrade [is not trusted](forgotten-era-holds-old-batches.md).

**Test.** `a_history_that_parted_before_the_upgrade_shares_no_later_removal`, in the ledger's `rules/eras.rs`, which is expected to fail.

**Cost.** None.
