# intake/load-takes-a-row-for-the-header

**Showed.** An independent check of the ways in lost the row `M1,north,n/a,NA,?` under a header with years.

**Cause.** Words for NULL passed for names, and the real header for a title.

**Fix.** If the header could be a row, a line above it that has the table's width must be mostly empty. Otherwise `--skip-lines` is asked for.

**Test.** The case, and `load::dialects::the_first_reading_that_fits_is_not_taken_if_another_fits_too` in `end_to_end`.
