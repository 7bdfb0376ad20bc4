# commits/waiting-deletions-bar-a-transaction

**Showed.** An [independent check of the core](../../checks/third-check-of-the-core.md) met it. With 250 deletions waiting, a transaction of 800 more was told to `try again soon`, though clients.md allows 1,024.

**Cause.** A table may have 1,024 waiting, and only more than 256 hurry their erasure. So no room would have been made for hours.

**Fix.** From version 11 on, earlier deletions count against a transaction only if they are enough to hurry their erasure.

**Test.** The case, `removals::a_few_waiting_deletions_stop_no_transaction` in `queries`, and `deletions_that_are_too_few_to_hurry_their_erasure_stop_no_transaction` in `tallyfold-ledger`.

**Cost.** Up to 1,280 deletions may wait, until the erasure that then begins at once.
