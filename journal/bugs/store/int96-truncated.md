# store/int96-truncated

**Showed.** A time with nanoseconds was another value as Parquet's INT96 than in any other format, so a replay got a 409.

**Cause.** The library cuts an INT96 to microseconds.

**Fix.** The column is read a second time in nanoseconds, which gives the rest to round by. A replay that conflicts is also tried in the cut form, in which earlier versions saved it.

**Test.** `typed_formats::an_int96_is_rounded_like_any_other_time` in the ingest crate's `check`.

**Cost.** INT96 columns are decoded twice.
