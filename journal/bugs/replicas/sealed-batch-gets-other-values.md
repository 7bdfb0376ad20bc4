# replicas/sealed-batch-gets-other-values

**Found by** an independent check of [the fix for resent batches](resent-batch-gets-other-values.md).

**Showed.** A producer went on sending after a column's name had passed to another. Its batches and their manifests were lost. The old batches were confirmed again, with their values in the other column. `02dc40cf` does the same.

**Cause.** The identity filter dates 1,024 seqs of a producer together, and the fix took the end of that span.

**Fix.** It takes the earliest snapshot of that span that a loss has.

**Cost.** Batches from after the `ALTER TABLE` get the 409 too, if they share that span and their records are lost.

**Test.** The case, and `so_does_one_whose_record_is_lost`.
