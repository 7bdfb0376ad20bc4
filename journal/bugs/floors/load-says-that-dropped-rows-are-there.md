# floors/load-says-that-dropped-rows-are-there

**Found by** an independent review.

**Showed.** Most of a file's rows had expired. After a longer retention, `load` said that all 365 were there already, though 31 counted.

**Cause.** The receipt of a duplicate counted its expired rows by the table's present watermark, which a longer retention lowers. The saved batch is still hidden by the floor that it lies under.

**Fix.** Every duplicate's receipt also goes by the watermark of the snapshot at which its batch was saved.

**Test.** The case, and `late_keyed_rows_count_and_expired_ones_are_no_rivals`.
