# tools/load-beside-added-column

**Showed.** Two loads of one file overlapped, and between their starts the table got its seventeenth column. Ten rows were saved twice.

**Cause.** Overlapping runs are kept apart by cutting at the same places. In a table of over 16 columns those depend on the number of columns.

**Fix.** With the table's version, a load names the most columns for which its cuts hold. The cluster refuses its batches once there are more.

**Test.** `load::again::two_runs_that_know_a_table_at_different_widths_save_no_row_twice`, end to end.

**Cost.** An `ADD COLUMN` that leaves a table with over 16 columns stops a running load, which can be run again. `table_version` has an optional suffix.

**Attack.** An independent check read the rule for the cuts against the limit that a load names, and found no gap.
