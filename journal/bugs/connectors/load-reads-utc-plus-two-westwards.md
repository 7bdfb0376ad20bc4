# connectors/load-reads-utc-plus-two-westwards

**Showed.** An independent check of the connectors loaded `10:00:00 UTC+02:00` and got 12:00Z.

**Cause.** A time that names a zone was passed on, and a batch reads that name by POSIX's rule.

**Fix.** `load` stops at such a time until `--utc-plus` says east or west. Reading it eastwards unasked would have made loaded files look changed.

**Test.** The case, and `load::dialects::no_part_of_a_time_is_dropped_or_guessed` in `end_to_end`.

**Cost.** Such files need a flag.
