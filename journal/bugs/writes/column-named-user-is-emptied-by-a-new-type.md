# writes/column-named-user-is-emptied-by-a-new-type

**Showed.** In an independent check of SQL writers, `ALTER "user" TYPE INT USING user::int` stored NULL in every row. So did `USING edits.user::int`. Seen once: with `CHECK (user <> '')`, a rename of the column made the next `INSERT` fail.

**Cause.** `visit_columns` misses the name, [which the parser takes for a function](column-named-user-takes-other-rows.md). So the `USING` is not bound to the old column, and reads the new one.

**Fix.** Such words are made plain names before the parser sees them. Those three that are functions here stay so, unless they follow a point.

**Test.** The case, and `postgres::stored_values::a_column_called_user_is_read_like_any_other` in `end_to_end`.

**Cost.** None.
