# sql/distinct-on-position

**Showed.** `SELECT DISTINCT ON (1) feeder AS parent, meter AS feeder FROM meters` is distinct on the second column: 3 rows instead of 2.
`DISTINCT ON ((1))` gives one row.

**Cause.** The position was replaced by the column's expression, whose bare name DataFusion then read as an output column's.

**Fix.** It is replaced by the output column's own name, which is unique. Brackets around it are taken off.

**Test.** `script::meaning` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
