# operator/damaged-checkpoint-has-no-way-on

**Showed.** An independent check of operations flipped one bit of the ledger's `head` on a single node. The node said `is damaged, and no other replica has what it lacks`, and the runbook's `accept-loss` got `this replica has nothing left to go on from` (2 of 2 runs). Three voters with a different bit each did the same. All rows were intact.

**Cause.** The checkpoint is neither mended nor kept twice, and the log before it is gone. So `has_a_beginning` is false, and crates/ledger/src/consensus/inquiry.rs:272 refuses.

**Fix.** Open.

**Test.** `tests/promises/cases/operator/damaged-checkpoint-has-no-way-on.py`.
