# keys/earlier-offset-wins

**Showed.** An independent check of keys kept two batches of one log in flight. Both were saved in one snapshot, and the row from the earlier offset won.

**Cause.** The batches of one snapshot rank by their attempts, which are named when copying begins.

**Fix.** From version 11 a producer's offset in a keyed table moves once in a snapshot. A second batch or transaction waits for the next.

**Test.** The case, and `two_batches_of_one_log_share_no_snapshot_of_a_keyed_table` in the ledger's rules.

**Cost.** Such a producer saves at most one batch in each snapshot.
