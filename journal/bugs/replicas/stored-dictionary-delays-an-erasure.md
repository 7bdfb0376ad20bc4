# replicas/stored-dictionary-delays-an-erasure

**Found by** tracing [a late erasure](../../checks/fifth-check-of-ledger-fixes.md) in a history. Whether it was the cause there is not known.

**Showed.** With `erase_within_ms = 3000`, an idle cluster took 3.3 to 3.5 s to erase eight rows, in 5 of 5 tries (P32).

**Cause.** An erasure empties the shard's dictionary of series, and waits until the node's file of dictionaries is rewritten. That write always rested for 2 s first, so that new pages could gather. Other pauses on an erasure's way shrink with its deadline.

**Fix.** The rest ends after one such pause if the file has a forgotten dictionary, unless the last write has failed. The same erasure now takes 1.5 s. Nothing changes for a deadline of two minutes or more.

**Test.** The case, and `the_file_is_erased_within_the_last_third_of_a_short_deadline`.
