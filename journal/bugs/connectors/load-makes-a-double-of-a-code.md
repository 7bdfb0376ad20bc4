# connectors/load-makes-a-double-of-a-code

**Showed.** An independent check of the connectors found that `--create` saved the code `12E3` as 12000.

**Cause.** Whatever parses as a double was guessed to be one.

**Fix.** An exponent with neither a sign nor a point is in doubt, and `--type` is asked for.

**Test.** `load::dialects::the_first_reading_that_fits_is_not_taken_if_another_fits_too` in `end_to_end`.
