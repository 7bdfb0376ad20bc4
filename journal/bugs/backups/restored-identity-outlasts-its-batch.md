# backups/restored-identity-outlasts-its-batch

**Showed.** An independent check of operations found it. A batch lost a row to a `DELETE`, was restored, and expired. New rows under its identity got a 409, where the source took them (P6, P54). That lasts while its sealed epoch has younger batches.

**Cause.** A restore keeps a trimmed batch's identity taken for good, in case it is given up. A migration puts the identities of batches whose seqs it could not find into the same set, and `is_orphaned` cannot tell the two apart. `02dc40cf` has the same code.

**Fix.** It was long left open, since the stored set has no mark for a migration's identities. But none is needed: every migration came before version 11, so a table that is younger than that has no such identity. One that release 0.4 or an earlier one restored keeps the refusal.

**Test.** The case, and `the_identity_of_a_restored_batch_expires_with_it`.
