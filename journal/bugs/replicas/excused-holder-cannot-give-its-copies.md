# replicas/excused-holder-cannot-give-its-copies

**Showed.** An independent check of the fixes to replicas kept one of three nodes down during 520 deletions. The other two then lost a file. The first returned with a sound copy, and the batch was listed as lost all the same. No release had this.

**Cause.** A [fix](../known/one-dead-node-ends-deletes.md) had let the ledger forget deletions that this holder had not seen, so it quarantined all its older files.

**Fix.** That change is undone.

**Test.** The case, which `.ci/run` runs.
