# store/parted-before-the-upgrade

**Open, and no fix is possible.** It takes a ledger from a history that was abandoned under 516628f.

**Showed.** On running processes, by an independent check. Under 516628f a node's folder is copied, and a row is deleted and erased. The copy is put back, goes on for longer, has an erasure of its own, and is upgraded.
Then the ledger of the first history is put back, and the loss is accepted. The deleted row is answered, and its erasure is `done`. The answer has the `given_up` entry of any accepted loss.

**Cause.** All that came before the upgrade is of era zero. A store that was erased through a later snapshot of that era passes for one that has had the ledger's erasure.

**Mended.** A store whose first erasure came after the upgrade [is not trusted](forgotten-era-holds-old-batches.md). Nor is a copy taken back while two holders have that batch [with fewer rows](old-fingerprints-equal.md). Against one it is [taken, in dispute](one-holder-keeps-a-copy-aside.md), as an independent check has shown that it must be.

**Why the rest cannot be.** Take two histories that part at a `DELETE`. In the first it takes a row, and in the second its predicate matches nothing. Both erase it. The second goes on, has another erasure, and is upgraded.
Now put a ledger from just after the first erasure back under the workers of the second history.

- If it is the second's own, this is a plain older copy of the ledger. The row was never deleted, and the stores that are set aside have its only copies.
- If it is the first's, the row was erased and must not come back.

The workers' files are the very same ones in both cases, and the two ledgers are equal byte for byte. That version kept nothing of an erased `DELETE` but its snapshot: no predicate, no count of rows, no digest of what was left. So any rule does the same in both.
Either it answers the row, or it gives up every older batch of a sound cluster whose ledger has merely gone back.

**What was weighed.**

- To trust only a store whose last erasure is the very one that the ledger lists. That refuses the sound case of `it_shares_no_removal_that_it_has_forgotten`, and is no proof either, since both histories give out the same snapshots.
- To ask for a later batch that both list. Both histories above may have one, or neither, so it does not tell them apart.
- To refuse a store that lists a batch which the ledger never had, from before its erasure. That would notice some partings, but not the one above, and not which rows were erased. All older batches of the shard, which were confirmed and have no other copy, would have to be given up for the sake of rows that may not be among them. So it was not built.

**Way out.** Put back no ledger from a history that was abandoned. If that has happened, repeat its `DELETE`s.

**Test.** `two_histories_that_have_erased_different_rows_leave_the_same_ledger`, in the ledger's `rules/tests.rs`, shows that the ledgers are equal. It runs the rules as they are before `Command::Upgrade`, which record all that 516628f did.
`a_history_that_parted_before_the_upgrade_shares_no_later_removal`, in `rules/eras.rs`, is expected to fail.

**Cost.** None.
