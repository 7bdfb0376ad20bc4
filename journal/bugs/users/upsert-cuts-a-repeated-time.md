# users/upsert-cuts-a-repeated-time

**Showed.** An independent check of parameters sent a time without a type to an upsert that used it twice. Beside a `DATE` it was cut, so the row was not updated.

**Cause.** Any statement with an `INSERT` and no `SELECT` left its parameters untyped.

**Fix.** `ON CONFLICT` and `MERGE` are no longer exempt.

**Test.** The case, and `a_number_without_a_type_has_the_same_one_in_all_its_places` in `end_to_end`.

**Cost.** None.
