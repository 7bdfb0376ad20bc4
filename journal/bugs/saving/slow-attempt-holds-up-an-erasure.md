# saving/slow-attempt-holds-up-an-erasure

**Showed.** In a history check, an erasure was half a minute late. This cause was found by reading, and a story repeats it.

**Cause.** A fence was a low-water mark. One attempt that was slow to end, such as a silent worker's lease or the fold of another table, kept all later garbage of its gateway. An erasure waits for garbage.

**Fix.** From version 11, the fence [passes over such attempts](../../erasure.md#no-erasure-waits-for-a-later-one) during an erasure. They follow the staged serials in the same list. A message of their own could have left a worker with the fence but without its exceptions, and it would then delete copies that may yet be committed.

**Test.** `fences::attempts_that_are_slow_to_end_keep_no_later_garbage_from_an_erasure` in ingest's `stories`, and `a_fence_spares_all_of_a_slow_run_once_version_11_is_active` in the ledger's rules.
