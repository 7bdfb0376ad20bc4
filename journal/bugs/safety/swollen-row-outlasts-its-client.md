# safety/swollen-row-outlasts-its-client

**Showed.** `greed::every_known_statement_ends_and_leaves_the_room_free` failed 2 times in 36: a small query got a 413 just after "a row that swells as JSON".

**Cause.** A row was written as JSON in one go, which neither the timeout nor a hang-up could stop. Meanwhile its reservation of 248 MiB stayed, and the 120 MB of output counted again as resident memory.

**Fix.** Large rows are written in slices of 64 KiB, as the client reads them, and their reservation is freed before the first slice.

**Test.** `greed::a_row_that_swells_as_json_is_written_only_as_fast_as_it_is_read` in `end_to_end`.

**Cost.** One more copy of the values of pieces over 1 MiB.
