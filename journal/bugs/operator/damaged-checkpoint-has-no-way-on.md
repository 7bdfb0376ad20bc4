# operator/damaged-checkpoint-has-no-way-on

**Showed.** An independent check of operations flipped one bit of the ledger's `head` on a single node. The node said `is damaged, and no other replica has what it lacks`, and the runbook's `accept-loss` got `this replica has nothing left to go on from` (2 of 2 runs). Three voters with a different bit each did the same. All rows were intact.

**Cause.** The checkpoint is neither mended nor kept twice, and the log before it is gone. So `has_a_beginning` is false, and crates/ledger/src/consensus/inquiry.rs:272 refuses.

**Fix.** From version 11 on, the checkpoint is written to `head` and then to `spare-head`, and a start takes the newer one that is sound. The scrubber mends either. Two copies in one file would share a bad sector, and to fetch it from the others does nothing for a single node.
It costs two more syncs a checkpoint. The index [has its own copy](damaged-index-takes-a-restore.md).

**Test.** The case, and `either_copy_of_a_checkpoint_is_enough`.
