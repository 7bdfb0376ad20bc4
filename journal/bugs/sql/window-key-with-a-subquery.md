# sql/window-key-with-a-subquery

**Showed.** `lag(k, 1, k) OVER (PARTITION BY (SELECT …) ORDER BY …)` gave NULL for one of two equal rows. `differ.py` found it once in 200,000 statements.

**Cause.** That `lag` is two calls: one says whether there is an earlier row, and one gives its value. Each had its own copy of the subquery, so they were sorted apart, and the second sort broke the tie by the first call's result.

**Fix.** Keys that have a subquery are computed once, below all the window's functions. The first fix compared the copies after their own lateral joins had been rewritten, when they were no longer equal; the next 200,000 statements found that.

**Test.** `script::first_matches` in the `queries` suite of `tallyfold-node`.

**Cost.** None: the subquery runs once instead of twice.
