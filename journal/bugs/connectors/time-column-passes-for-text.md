# connectors/time-column-passes-for-text

**Showed.** An independent check of the connectors found that a `TIME` column refused Arrow's and Parquet's times, and `NA`.

**Cause.** Conversions went by the stored type, which is text.

**Fix.** They go by the declared type.

**Test.** The case, and `load::a_column_of_times_of_day_is_not_taken_for_text` in `end_to_end`.
