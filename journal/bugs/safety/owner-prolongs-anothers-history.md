# safety/owner-prolongs-anothers-history

**Found by.** An independent check.

**Showed.** A schema's owner set the retention of a view in its schema to 1,000 days, though it could only read the view's table.

**Cause.** Only the creation of such a view asked for rights on its table.

**Fix.** A change of its retention does too.

**Test.** `scopes::the_owner_of_a_schema_cannot_keep_the_history_of_anothers_table_longer` in `end_to_end`.

**Cost.** None.
