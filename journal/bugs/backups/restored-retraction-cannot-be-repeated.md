# upgrades/restored-retraction-cannot-be-repeated

**Showed.** It is the price of [another fix](restored-update-outlives-a-retraction.md). Under `02dc40cf` a table without a key had an `INSERT`, and a batch was retracted and backed up. After a restore, that retraction is a 409 when it is repeated (P31). The rows stay removed.

**Cause.** That backup is the same as if an `UPDATE` of all rows had moved the batch's rows into the statement's batch. A retraction must not be confirmed then.

**Fix.** Open, since the backup lacks the information. The order of its batches was tried, and does not tell. A backup by this release has it.

**Test.** The case, which CI expects to fail.
