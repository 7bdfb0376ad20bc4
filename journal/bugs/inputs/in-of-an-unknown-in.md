# inputs/in-of-an-unknown-in

**Showed.** Over aggregated results, `(x IN (SELECT …)) IN (SELECT …) OR …` kept a row whose inner `IN` was unknown.

**Cause.** DataFusion's join gives false for an unknown `IN`. The check that refuses each place where that could show did not look into the operand of another `IN`.

**Fix.** It does, also under `NOT IN`, so the statement is refused. Over a table's rows the form is answered, and was right.

**Test.** `dialect/cases.txt` in the `queries` suite, and `in_of_in` in `differ.py`.
