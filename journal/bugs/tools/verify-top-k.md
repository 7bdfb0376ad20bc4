# tools/verify-top-k

**Showed.** A false count in a top-k list passed.

**Cause.** Its certain bound was allowed the misses of a probable one.

**Fix.** A miss is a mismatch.

**Test.** `no_chance_excuses_a_count_of_a_top_list` in `tallyfold-verify`.

**Cost.** None.
