# users/column-named-date-changes-a-parameter

**Found by.** An independent check.

**Showed.** `INSERT INTO t (date, ts) VALUES ($1, $1)` stored the day before an untyped local midnight. No release had this.

**Cause.** [The fix of `date($1)`](date-of-a-parameter-drops-its-offset.md) gave one type to every time in a statement with that word.

**Fix.** A parameter that is a whole cell everywhere is still read by each column for itself.

**Test.** `postgres::stored_values::an_untyped_parameter_has_one_type_that_keeps_its_value` in `end_to_end`.

**Cost.** None.
