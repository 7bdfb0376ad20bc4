# sql/mean-of-intervals-overflows

**Showed.** An independent comparison with PostgreSQL got 22003 for the mean of 120,000 intervals of 23 hours.

**Cause.** The total became an interval, of 64 bits of nanoseconds, before it was divided.

**Fix.** The wide totals are divided first, and only their remainders as an interval. A `sum` beyond 292 years of hours is still an error, which the differences now list.

**Test.** The case, and `cases/queries.txt` in the tests of `sql`.

**Cost.** None.
