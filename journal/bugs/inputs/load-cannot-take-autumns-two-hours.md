# inputs/load-cannot-take-autumns-two-hours

**Showed.** A year in local time could not be loaded with `--zone`. With `--repeated-hour` a keyed table kept 96 of a day's 100 quarter hours, and `load` reported all as added.

**Cause.** Each time was read by itself, and rows were counted as they were sent.

**Fix.** The file's order settles the hour, and a file's repeated keys are counted. [exports-that-mislead.md](../../exports-that-mislead.md) has the options.

**Test.** The case, and `load::exports::the_order_of_a_file_settles_the_repeated_hour` in `end_to_end` with the two tests after it.
