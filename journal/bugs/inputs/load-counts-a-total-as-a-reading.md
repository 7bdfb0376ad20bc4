# inputs/load-counts-a-total-as-a-reading

**Showed.** A file that ends with the year's totals doubled every sum.

**Cause.** The line fitted the columns' types, and no flag could leave it out.

**Fix.** `load` keeps the sums of a CSV file's columns, and stops before it saves a row that repeats them. `--skip-last-lines` settles it.

**Test.** The case, and `load::exports::a_total_is_not_saved_as_a_reading` in `end_to_end`.
