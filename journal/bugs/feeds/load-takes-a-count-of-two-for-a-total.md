# feeds/load-takes-a-count-of-two-for-a-total

**Found by** an independent check of the changes to the commands.

**Showed.** `load` refused 1,000 readings whose column of alarms had 1, 1 and, in the last row, 2. It refused `Oslo,5`, `Bergen,3`, `Bodo,2` too.

**Cause.** A sum of two was taken for a total if its row had a text of its own, which nearly every reading has. A row of a test showed this, and was changed to pass.

**Fix.** That clause is undone, and the test has its row back. `a,3`, `b,5`, `Both,8` and `Oslo,3`, `Bergen,5`, `Bodo,8` cannot be told apart, so [a total of two under an unknown label](load-counts-a-short-total.md) is open again.

**Test.** The case, and `load::exports::a_total_is_not_saved_as_a_reading` in `end_to_end`.
