# feeds/load-counts-a-short-total

**Found by** an independent check of the feeds.

**Showed.** `All meters,20` below four readings that add up to 20 was saved as a fifth.

**Cause.** A sum of under six terms was put down to chance, unless its label was a known word. That is a guess, and a silent one.

**Fix.** A first or last row that is the exact sum of three or more others stops the load, whatever its label. So does a sum of two with four significant digits. No word was added. The cost is that a tiny file such as 1, 1, 2, 4 needs `--keep-totals`, which the message names.

For a while a sum of two small numbers stopped the load if its row had a text of its own. That [refused ordinary files](load-takes-a-count-of-two-for-a-total.md), and was undone.

**What stays open** is a total of two small numbers under an unknown label (`feeds/load-counts-a-total-of-two`, `feeds/load-counts-a-total-that-counts-up`). `a,3`, `b,5`, `Both,8` differs from three readings only in what a word means. A rule by the label's length or spaces was considered, and would refuse `one`, `two`, `three`.

So does the total of a very short file that has a date and a number of its own (`feeds/load-counts-a-total-that-passes-for-an-id`). To refuse it [refused ordinary readings](short-file-is-taken-for-a-total.md), and release 0.6 saves it too.

**Test.** The case, and `load::exports::a_total_is_not_saved_as_a_reading` in `end_to_end`.
