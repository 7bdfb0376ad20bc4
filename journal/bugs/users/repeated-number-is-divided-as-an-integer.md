# users/repeated-number-is-divided-as-an-integer

**Showed.** An independent check of parameters sent the text `30` without a type to `UPDATE bills SET monthly = $1 / 12 WHERE total = $1`. It stored 2.00, and PostgreSQL 2.50.

**Cause.** Only a time was given one type for all its places.

**Fix.** A number is a decimal in all of them, if it first meets a decimal or a double. That also holds in `ON CONFLICT` and `MERGE`.

**Test.** The case, and `a_number_without_a_type_has_the_same_one_in_all_its_places` in `end_to_end`.

**Cost.** Such a statement is planned once more each time that it is bound.
