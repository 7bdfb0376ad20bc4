# users/date-of-a-parameter-drops-its-offset

**Found by.** An independent check.

**Showed.** `date($1)` of an untyped instant gave the day in its own offset, and not in the session's zone.

**Cause.** The parameter was inferred as a date, or bound as a quoted constant.

**Fix.** It is inferred as an instant, as in PostgreSQL, also without a Describe.

**Test.** `postgres::stored_values::an_untyped_parameter_has_one_type_that_keeps_its_value` in `end_to_end`.

**Cost.** A statement with the word `date` and an untyped instant is planned once more.
