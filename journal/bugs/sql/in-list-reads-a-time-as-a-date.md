# sql/in-list-reads-a-time-as-a-date

**Showed.** `ts::date IN ('2024-01-01 10:00', timestamp '2024-01-03')` also keeps the rows of 1 January, since the quoted item loses its
time of day.

**Cause.** The constants were narrowed to the column's type before the quoted ones had met the others.

**Fix.** Quoted items take the shared type first. An item that reads a column is compared by itself, as in PostgreSQL.

**Test.** `script::meaning` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
