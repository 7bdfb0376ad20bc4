# users/described-number-makes-a-mean-a-double

**Found by.** An independent check.

**Showed.** With a driver that has parameters described, `round(avg(kwh) * $1)` rounded 142.5 to 142.

**Cause.** A mean of exact numbers is shown as a double, and its parameter was told that type.

**Fix.** It is told `NUMERIC`, as in PostgreSQL.

**Test.** `postgres::stored_values::an_untyped_parameter_has_one_type_that_keeps_its_value` in `end_to_end`. `a_parameter_is_told_a_type_that_holds_what_it_meets` now wants that type too.

**Cost.** None.
