# users/repeated-number-passes-through-a-double

**Found by.** An independent check.

**Showed.** `SET b = $1::bigint, f = $1` lost the last digits of an untyped integer. No release had this.

**Cause.** [The fix of very small doubles](upsert-rounds-a-repeated-double.md) bound it as a double in all its places.

**Fix.** It is bound as a decimal if that holds it, and as a double only otherwise.

**Test.** `postgres::stored_values::an_untyped_parameter_has_one_type_that_keeps_its_value` in `end_to_end`.

**Cost.** None.
