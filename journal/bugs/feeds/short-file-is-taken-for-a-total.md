# feeds/short-file-is-taken-for-a-total

**Found by** an independent check of the fixes to `load`.

**Showed.** Four readings of the meters 1, 1, 1 and 3, each with its own time, were refused for a total.

**Cause.** [A sum of three](load-counts-a-short-total.md) in any one column was enough, even in one of ids.

**Fix.** A sum of under six terms is passed if it is an integer in the first column, where a total has its label, and its row has a time, another number, and no text of its own. Any other column that is a sum still stops the load. The cost is that a total is saved if it has all those marks of a reading.

A first fix passed any row with its own time and a number to the right of its sums. It was undone, since an independent check found that it saved a labelled total (`feeds/short-total-with-a-time-is-saved`).

**Test.** The case, and `feeds/id-is-still-taken-for-a-total`.
