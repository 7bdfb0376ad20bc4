# replicas/resent-batch-undoes-a-correction

**Found by** an independent check of storage and replication.

**Showed.** A keyed batch was corrected, lost, given up and sent again. Its old values overwrote both corrections.

**Cause.** Rows rank by snapshot, and the resent batch got a new one. Only a removal kept its identity taken.

**Fix.** Before such a batch is committed, a holder of each part looks for later rows with its keys, and any gives a 409 that names their batch. An older batch that has itself been sent again does not count as later. See [the design](../../last-copies.md).

**Test.** `a_given_up_batch_is_saved_again_unless_that_would_undo_a_correction`.

**Cost.** One search for each resent part, and one more lookup of the identity for every batch of a keyed table with losses. Until version 11 is active, such a batch gets a 503. If the names of two producers' lost batches with common keys are lost too, the second to be sent is refused.
