# inputs/week-begins-on-thursday

**Showed.** `time_bucket('1 week', ts)` began on Thursday, where TimescaleDB's and DuckDB's begin on Monday. Months, zones and offsets were refused.

**Cause.** It was another name for `date_bin`, which counts from 1970.

**Fix.** It is a function of its own, which counts from 3 January 2000. Typing turns a fixed width back into `date_bin`, and leaves out the origin where it changes nothing. So a view by `time_bucket('1 hour', ts)` has the fragment that it had, and serves weeks and months.

**Test.** `time_bucket.slt` in the `queries` suite. The case `sql/time-bucket-as-elsewhere` holds 57 forms to DuckDB. TimescaleDB was not run.
