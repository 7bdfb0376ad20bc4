# sql/rounded-mean-loses-its-zeros

**Found by.** A lead of an independent check of queries, which was then run.

**Showed.** `round(avg(kwh), 2) || ' kWh'` gave `1.5 kWh` for PostgreSQL's `1.50 kWh`.

**Cause.** A numeric has no scale.

**Fix.** Where a numeric that has just been rounded to a constant number of places becomes text, it goes through a decimal of that scale. One that comes out of a subquery or a `CASE` still has no trailing zeros, as the differences say.

**Test.** The case, and `scripts/subqueries.slt` in the node's `queries`.

**Cost.** None.
