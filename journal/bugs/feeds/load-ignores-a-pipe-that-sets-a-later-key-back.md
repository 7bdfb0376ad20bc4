# feeds/load-ignores-a-pipe-that-sets-a-later-key-back

**Found by** an independent check of `load`.

**Showed.** A price list that was piped again after an offer for its second row was called present, and the offer stayed.

**Cause.** Only a pipe's first row was looked for.

**Fix.** A repeated pipe needs `--as` if a later pipe has any of its keys. That fetches their batches, and beyond 64 it needs `--as` in any case.

**Test.** The case.
