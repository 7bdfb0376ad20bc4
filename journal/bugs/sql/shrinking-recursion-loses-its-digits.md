# sql/shrinking-recursion-loses-its-digits

**Found by.** A lead of an independent check of queries, which was then run.

**Showed.** A recursion that halves `1::numeric` gave 1e-16 in round 70, where PostgreSQL has 8.5e-22.

**Cause.** A quotient keeps 16 places, so the column's type never grew and never became a numeric.

**Fix.** A decimal column of 16 places or more becomes a numeric if the term divides it, or multiplies it with rounding.

**Test.** The case, and `scripts/subqueries.slt` in the node's `queries`.

**Cost.** Such a column is answered as a double.
