# tools/verify-rounds-the-answer

**Showed.** A sum of 2.25 that was falsified to 2.254 passed, as did a date with a time and a time with nanoseconds. A right answer in the year 10000 was an error.

**Cause.** The answer's values were read by Arrow's casts, which round, and take only years of four digits.

**Fix.** A value that is finer than its type equals no true one. Times are read with any year.

**Test.** `a_value_is_not_rounded_before_it_is_compared` and `a_time_outside_the_years_of_four_digits_is_compared`, in the tests of `verify`.

**Cost.** None.

**Attack.** Right answers of every column type all passed, with extreme years, NaN, arrays, decimal arithmetic, windows and estimates.
