# replicas/resent-batch-undoes-a-restored-correction

**Found by** an independent check of the fix of resent-batch-undoes-a-correction.

**Showed.** After a restore, a given-up keyed batch was saved again and undid a correction.

**Cause.** A restored table has no record of when that batch was first saved.

**Fix.** A backup keeps its identity taken if any batch has followed it. A batch of which other parts are left is placed by those, and searched for rivals as before the restore.

**Test.** `a_given_up_batch_is_saved_again_unless_that_would_undo_a_correction`.

**Cost.** After a restore, such rows must be sent under a new identity. A sealed batch that has lost only some parts is kept taken too, and its retry is then a duplicate that saves nothing, as after a removal.
