# inputs/load-refuses-a-zone-for-parquet

**Showed.** `--zone` was refused for Parquet, so the local times that pandas writes could be read only as UTC.

**Cause.** Parquet was taken to state all its values.

**Fix.** Times that are not adjusted to UTC, dates, and times in text go by the flags for times, as those of CSV do.

**Test.** The case, and `load::exports::a_zone_applies_to_the_local_times_of_parquet` in `end_to_end`.
