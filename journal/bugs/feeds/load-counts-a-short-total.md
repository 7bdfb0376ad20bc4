# feeds/load-counts-a-short-total

**Found by** an independent check of the feeds.

**Showed.** `All meters,20` below four readings that add up to 20 was saved as a fifth.

**Cause.** A sum of under six terms was put down to chance, unless its label was a known word. That is a guess, and a silent one.

**Fix.** A first or last row that is the exact sum of three or more others stops the load, whatever its label. So does a sum of two with four significant digits. No word was added. The cost is that a tiny file such as 1, 1, 2, 4 needs `--keep-totals`, which the message names.

A sum of two small numbers under an unknown label is still saved. Nothing tells it from rows that are numbered 1, 2, 3, which are in too many files to refuse.

**Test.** The case, and `load::exports::a_total_is_not_saved_as_a_reading` in `end_to_end`.
