# feeds/load-stalls-on-an-open-pipe-in-autumn

**Found by** an independent check of the connectors.

**Showed.** A pipe that stayed open saved nothing from the repeated hour on.

**Cause.** The whole input was read before one row got its hour.

**Fix.** The flag's hours depend only on the rows above. Pieces with a repeated time are parsed twice. A table without a key needs `--series`.

**Test.** The case, and `load::exports::an_open_pipe_is_saved_past_the_repeated_hour` in `end_to_end`.
