# connectors/load-lends-a-decimal-mark

**Showed.** An independent check of the connectors got readings a thousand times too large, from `245,318` beside the register `1.8`.

**Cause.** A point in any column settled the decimal mark for all.

**Fix.** A mark is dropped as one between thousands only if the column itself, a flag, or any number with both marks shows the decimal mark.

**Test.** The case, and `load::dialects::the_first_reading_that_fits_is_not_taken_if_another_fits_too` in `end_to_end`.

**Cost.** Some files need `--decimal-point` or `--decimal-comma`.
