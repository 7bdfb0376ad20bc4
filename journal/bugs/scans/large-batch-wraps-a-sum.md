# scans/large-batch-wraps-a-sum

**Found by** an independent check of scans.

**Showed.** One batch had 3 million rows with the value 4e12. `sum(coalesce(limit_wh, 0))` was −6446744073709551616, and was called exact.

**Cause.** Values below 2^42 are summed in 64 bits, which is safe for the 2^21 rows of a block. A copy is read as one tile, and may have more rows than that. Both its whole ticks and a single slice of it could then wrap.

**Fix.** No slice has more rows than a block, and a larger tile is not taken as whole ticks. So every set of entries that can be totalled is small enough, whichever way its totals are found. A copy stays one tile, since the rows that a batch repeats exactly must meet in one mask. It costs a further slice for each 2 million rows of such a batch.

**Test.** The case, and `extremes::the_sums_of_a_copy_with_more_rows_than_any_block_do_not_wrap`.
