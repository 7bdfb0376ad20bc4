# txn/parameter-read-two-ways

**Showed.** In `d >= $1 AND ts >= $1`, the text `2024-03-31 00:30` without a type was a date in one place and an instant in the other. If
the driver asked, it was an instant in both. PostgreSQL makes it a date in both, and counted other rows.

**Cause.** Each place got its own copy of the constant, and a described parameter had the widest of the types that it met.

**Fix.** A parameter has the type of its first use, found by typing the statement again with only that use marked. A time without a type
that stands in several places is given that type when it is bound. In an `INSERT` the widest type stays, so that no stored value is cut.

**Test.** `postgres::drivers::a_parameter_is_told_a_type_that_holds_what_it_meets` and
`a_parameter_keeps_the_type_that_its_driver_has_stated` in `end_to_end`.

**Cost.** A statement that repeats a parameter is typed twice when it is described. If it is not described, and repeats a time without a
type, it is typed twice more at each Bind.

**Attack.** An independent check repeated times, numbers and texts in some 20 statements, with and without a Describe. None gave another value than in PostgreSQL 15, and none was newly refused. Without a Describe, `x > $1 OR n > $1` still refuses `1.5` for the integer `n`, where PostgreSQL goes by `x`.
