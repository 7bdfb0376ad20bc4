# ledger/sound-checkpoint-is-called-damaged

**Showed.** Every voter of a new cluster logged once that its checkpoint was damaged. That came with the second copy. An independent check of the fixes found it.

**Cause.** The scrubber missed a copy that no checkpoint had written yet.

**Fix.** It writes that one without a warning.

**Test.** The case, and `a_copy_that_was_never_made_is_written_without_a_warning`.
