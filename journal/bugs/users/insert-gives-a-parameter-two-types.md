# users/insert-gives-a-parameter-two-types

**Found by.** An independent check.

**Showed.** `INSERT … VALUES ($1::numeric, $1 / 1000)` stored 1 for 1.5, and a repeated instant gave the wrong day.

**Cause.** Each place in an `INSERT … VALUES` read an untyped value for itself.

**Fix.** That holds only if it is a whole cell everywhere.

**Test.** `postgres::stored_values::an_untyped_parameter_has_one_type_that_keeps_its_value` in `end_to_end`.

**Cost.** None.
