# writes/migration-drops-a-rivals-values

**Showed.** In an independent check of writes, a transaction copied a column into a new one, dropped it and passed its name on. A row that another client inserted meanwhile was confirmed, and had NULL.

**Cause.** A dropped column did not count as a tightening, so pending rows still fitted, and nothing held the table still for the migration.

**Fix.** A drop is a tightening, and so is a name that passes to another column. Rows that were written before then fail with 40001. A transaction that reads a table and does either requires that table to be unchanged, as one that drops it does. A lone `DROP COLUMN` requires nothing.

**Test.** The case, and `a_column_that_is_replaced_by_hand_loses_no_rivals_value` in `end_to_end`.
