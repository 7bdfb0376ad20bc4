# intake/load-guesses-between-two-delimiters

**Showed.** An independent check of the ways in had `M0,day|night,north` split at its bar.

**Cause.** A tie between delimiters was settled by a fixed order.

**Fix.** The expected number of fields settles it, or commas that are all decimal marks. Otherwise `--delimiter` is asked for.

**Test.** The case, and `load::dialects::the_first_reading_that_fits_is_not_taken_if_another_fits_too` in `end_to_end`.
