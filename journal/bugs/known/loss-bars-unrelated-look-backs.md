# known/loss-bars-unrelated-look-backs

**Open.** No fix has been built.

**Showed.** Batches of January were given up. A look back at March, at a snapshot that had only some of them, was a 410. An independent check of the documents' limits repeated it.

**Cause.** The ledger can take a loss only off a snapshot that had all its batches, so `given_up_since` refuses any other whole.

**A fix** would keep a loss's amounts by snapshot.

**Test.** The case, which is expected to fail.
