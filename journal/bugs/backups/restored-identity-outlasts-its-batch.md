# backups/restored-identity-outlasts-its-batch

**Showed.** An independent check of operations found it. A batch lost a row to a `DELETE`, was restored, and expired. New rows under its identity got a 409, where the source took them (P6, P54). That lasts while its sealed epoch has younger batches.

**Cause.** A restore keeps a trimmed batch's identity taken for good, in case it is given up. A migration puts the identities of batches whose seqs it could not find into the same set, and `is_orphaned` cannot tell the two apart. `02dc40cf` has the same code.

**Fix.** Open. The set needs a mark for a migration's identities, or times, and the stored ones have neither. To guess wrong would count a migrated batch's replay twice, so the refusal stays. The rows are taken under another identity.

**Test.** The case, which CI expects to fail.
