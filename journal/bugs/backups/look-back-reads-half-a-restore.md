# backups/look-back-reads-half-a-restore

**Showed.** `as_of` a snapshot in the middle of a restore gave complete answers with none or some of a table's rows. An independent check of operations found it.

**Cause.** A renamed table keeps its past, and a restored one is filled under another name.

**Fix.** From version 11 on, the rename that ends its restore records the time before as an absence.

**Test.** The case, and `no_look_back_reads_half_of_a_restored_table`.
