# known/prepared-bounds-get-two-zones

**Found by.** An independent check of the fixes of transactions.

**Showed.** After `SET TIME ZONE`, a prepared query whose `GROUP BY` repeated a time constant read some constants in the old zone and others in the new. No release had this.

**Cause.** To learn their types, each constant became a parameter of its own. The `GROUP BY` then no longer matched, and no type was found.

**Fix.** Equal constants are then made one parameter. If a type is still unknown, the statement must be prepared again.

**Test.** `postgres::statements::the_instants_of_a_prepared_statement_keep_their_zone` in `end_to_end`.

**Cost.** None.
