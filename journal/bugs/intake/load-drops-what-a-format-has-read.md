# intake/load-drops-what-a-format-has-read

**Showed.** An independent check of the ways in found that `--time-format` dropped a zone's name and the fraction after `%s`.

**Cause.** Only the timestamp, or the date and the time, were taken from what the format had read.

**Fix.** The zone and the fraction are applied.

**Test.** The case, and `load::dialects::no_part_of_a_time_is_dropped_or_guessed` in `end_to_end`.
