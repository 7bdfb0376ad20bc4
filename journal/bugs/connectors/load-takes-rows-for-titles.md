# connectors/load-takes-rows-for-titles

**Showed.** An independent check of the connectors loaded only the total at the end of an export, and whole lines as text under a title `Meter`.

**Cause.** The first line that named only columns was the header, whatever stood above or below it.

**Fix.** Lines above it must not look like a header or a row, and one word yields to a line of several names. Otherwise `--skip-lines` is asked for.

**Test.** The case, and `load::dialects::the_first_reading_that_fits_is_not_taken_if_another_fits_too` in `end_to_end`.
