# connectors/load-reads-a-folders-time-in-utc

**Showed.** An independent check of the connectors found that `--zone` did not apply to a folder's time.

**Cause.** A folder's value did not pass through the dialect.

**Fix.** It does, as any field. Only a number with a point stays as it is, since that is how such folders are written whatever their files have.

**Test.** The case, and `load::dialects::no_part_of_a_time_is_dropped_or_guessed` in `end_to_end`.
