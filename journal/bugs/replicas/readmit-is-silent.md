# replicas/readmit-is-silent

**Found by** an independent check of storage and replication.

**Showed.** After `readmit`, complete answers had removed rows without a word.

**Cause.** The ledger never heard of it.

**Fix.** The worker has the ledger record a loss of unknown size first, which every answer over the table names. The known removals are not applied again. [Every other holder must answer first](readmit-parts-the-replicas.md).

**Test.** `old_files_are_readmitted_only_with_a_loss_that_answers_name`.

**Cost.** `readmit` needs version 11.
