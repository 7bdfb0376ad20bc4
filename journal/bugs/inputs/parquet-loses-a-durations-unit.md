# inputs/parquet-loses-a-durations-unit

**Showed.** Fifteen minutes were saved as 900 from one file, and as 900000000000 from another.

**Cause.** `load` read only Parquet's own types. Durations, zones, times in seconds and extension types are noted in the footer's Arrow schema alone.

**Fix.** That schema gives each column its meaning. Durations need `--duration-unit`, and an extension type is refused unless it is text.

**Test.** The case, and `load::exports::parquet_is_read_as_its_arrow_schema_means_it` in `end_to_end`.
