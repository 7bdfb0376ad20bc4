# users/upsert-rounds-a-repeated-double

**Found by.** An independent check.

**Showed.** A double of 6e-27 was stored as 0 if its untyped parameter stood twice. No release had this.

**Cause.** It was bound as a `NUMERIC`, since inference could not tell a mean from a double.

**Fix.** [Now it can](described-number-makes-a-mean-a-double.md), and the inferred type is used.

**Test.** `postgres::stored_values::an_untyped_parameter_has_one_type_that_keeps_its_value` in `end_to_end`.

**Cost.** None.
