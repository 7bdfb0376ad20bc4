# operator/verify-judges-what-it-cannot-check

**Found by.** A lead of an independent check of queries, which was then run.

**Showed.** `verify` exited with 1, as for a wrong answer, on subqueries that it cannot recompute. It exited with 0 for an answer over a view that lacked all the view's history.

**Cause.** Every error was a failure, and a view's history was looked for only after a mismatch.

**Fix.** Both give 3, and so do rows that expire between the answer and their fetch. A query with a condition on a time still gets 0 if it fits the retained rows, since that is how one asks about only those.

**Test.** The case, and `verify::what_cannot_be_recomputed_is_called_neither_right_nor_wrong` in `end_to_end`.

**Cost.** None.
