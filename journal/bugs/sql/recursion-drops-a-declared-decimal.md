# sql/recursion-drops-a-declared-decimal

**Found by** an independent check of the fixes of queries.

**Showed.** A recursion that divides a `DECIMAL(38,18)`, or a whole number of 20 digits, answered it as a double.

**Cause.** Such columns had just been made numerics, since halving 1 gave 1e-16 in round 70 for PostgreSQL's 8.5e-22.

**Fix.** That change is undone. The old error lies in the 16th place of a quotient, which the differences list, and the new one took whole digits.

**Test.** The case, and `scripts/subqueries.slt` in the node's `queries`.
