# feeds/restored-load-says-that-deleted-rows-are-there

**Found by** an independent check of `load`.

**Showed.** A restored keyed table's deleted rows were said to be there.

**Cause.** The rows that a batch is not listed with were taken for repeats of a key, but a backup leaves out deleted rows too.

**Fix.** The repeats are counted in the file's own rows, and only if the batch has lost some.

**Test.** The case.
