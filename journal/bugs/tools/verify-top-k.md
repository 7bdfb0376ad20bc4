# tools/verify-top-k

**Showed.** A false count in a top-k list passed.

**Cause.** Its certain bound was allowed the misses of a probable one.

**Fix.** A miss is a mismatch. So is a list of over k values, or one whose counts do not fall.

**Test.** `no_chance_excuses_a_count_of_a_top_list` and `a_top_list_has_at_most_k_values_with_the_most_frequent_first` in `tallyfold-verify`.

**Cost.** None.
