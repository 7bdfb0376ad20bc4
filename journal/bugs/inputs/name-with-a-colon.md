# inputs/name-with-a-colon

**Showed.** A subquery that was matched by a column `"meter:1"`, and whose `*` had two columns `meter`, was matched by the second of those.

**Cause.** Under an alias, DataFusion calls a second `meter` `meter:1`, and then moves the real `meter:1` out of the way. Turning the subquery into a join adds such an alias.

**Fix.** Names that differ only after a colon count as namesakes, so the subquery is matched by copies. An alias that the user writes had the same fault, as in `SELECT q."k:1" FROM (SELECT * FROM a, b, c) q`. That is refused.

**Test.** Two lines of `dialect/cases.txt` in the `queries` suite, and `colon_names` in `differ.py`.
