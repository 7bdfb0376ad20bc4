# users/erasure-ends-every-look-back

**Showed.** After any erasure, `as_of` an earlier snapshot of that table was a 410, even if the erased row was saved later or the `DELETE` matched nothing. That broke P20, by a refusal and not by a wrong answer.

**Cause.** The gateway and the workers compared the snapshot with one mark for the whole table. Nothing recorded which batches and times an erasure took.

**Fix.** See [looking back](../../looking-back.md).

**Tests.** `years::an_erasure_bars_only_what_needs_its_rows`, `years::so_it_does_with_keys`, and the case of this name.
