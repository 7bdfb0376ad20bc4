# sql/in-unknown-under-case

**Showed.** `HAVING CASE WHEN (meter IN (SELECT kwh FROM readings)) IS NOT FALSE THEN true END` drops the meter for which `IN` is unknown: 2
rows instead of 3.

**Cause.** Over results, `IN` gives false for unknown, and forms in which that could show are refused. The check took any `CASE WHEN … IS
DISTINCT FROM …` for a guard that typing had made.

**Fix.** A guard passes only if it cannot tell false from unknown, or if its row is dropped for both. This form is refused.

**Test.** `script::subqueries` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
