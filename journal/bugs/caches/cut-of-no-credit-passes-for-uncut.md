# caches/cut-of-no-credit-passes-for-uncut

**Found by.** An independent check of caches, by reading.

**Showed.** Only in a unit test: a state of `approx_top_k` that had dropped 2,000 counters was subtracted from as if it were exact.

**Cause.** A cut showed only by the credit that it took, and it takes none if the 1,001st counter is spent.

**Fix.** Such a cut keeps that counter.

**Test.** `frequent::tests::a_cut_of_no_credit_still_bars_subtraction`.

**Cost.** None.
