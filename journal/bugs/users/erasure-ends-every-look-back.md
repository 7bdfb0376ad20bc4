# users/erasure-ends-every-look-back

**Open.** It breaks P20, by a refusal and not by a wrong answer.

**Showed.** After any erasure, `as_of` an earlier snapshot of that table is a 410, even if the erased row was saved later or the `DELETE` matched nothing.

**Cause.** The gateway compares the snapshot with one mark for the whole table. Nothing records which batches and times an erasure took.

**Not tried.** Keep each erasure's times and earliest batch, and refuse only the queries that meet them.
