# feeds/load-counts-a-short-total

**Found by** an independent check of the feeds.

**Showed.** `All meters,20` below four readings that add up to 20 was saved as a fifth.

**Cause.** A sum of under six terms was put down to chance, unless its label was a known word. That is a guess, and a silent one.

**Fix.** A first or last row that is the exact sum of three or more others stops the load, whatever its label. So does a sum of two with four significant digits. No word was added. The cost is that a tiny file such as 1, 1, 2, 4 needs `--keep-totals`, which the message names.

A sum of two small numbers was still saved at first. It now stops the load if its row has a text of its own, so a file such as `a,1`, `b,1`, `c,2` needs the flag too.

**What stays open** is a total that is 3/2 of its larger term, as in 1, 2, 3 or 10, 20, 30 (`feeds/load-counts-a-total-that-counts-up`). `a,1`, `b,2`, `Both,3` differs from three numbered rows only in what a word means. A rule by the label's length or spaces was considered, and would refuse `one`, `two`, `three`.

**Test.** The case, `feeds/load-counts-a-total-of-two`, and `load::exports::a_total_is_not_saved_as_a_reading` in `end_to_end`.
