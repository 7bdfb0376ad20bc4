# tools/load-int96

**Showed.** Spark's 9999-12-31 was loaded as 1816-03-29.

**Cause.** INT96 was read as nanoseconds, which wrap around.

**Fix.** A file with such a time is read in microseconds. Other files, and the first row that identifies a file, are read as before, so earlier loads
are still recognised.

**Test.** `load::again::the_timestamps_of_spark_do_not_wrap_around`, end to end.

**Cost.** INT96 columns are read twice.
