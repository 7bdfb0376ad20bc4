# connectors/load-reads-a-folders-time-in-utc

**Showed.** An independent check of the connectors found that `--zone` did not apply to a folder's time.

**Cause.** A folder's value did not pass through the dialect.

**Fix.** The zone applies to it, as to any field.

**Test.** The case, and `load::dialects::no_part_of_a_time_is_dropped_or_guessed` in `end_to_end`.
