# writes/column-named-user-takes-other-rows

**Showed.** An independent check of SQL writers ran `UPDATE edits e … FROM meters m WHERE m.meter = e.meter AND e.user = 'anna'` on a table without a key. It said `UPDATE 5000`, and the other user's 5,000 rows were gone. So did a `MERGE`, and a `DELETE` with a subquery. `02dc40cf` has it too.

**Cause.** Over 4,096 rows are removed by the values of only the columns that were tested. `Target::columns_in` finds those among the identifiers, but the parser makes a function of an unquoted `user`, even after a point. The planner still reads the column. Of the parser's keywords, the same befalls `localtime`, `localtimestamp`, `session_user`, `current_user`, `current_catalog`, `current_date`, `current_time` and `current_timestamp`.

**Fix.** Such words are made plain names before the parser sees them. Those three that are functions here stay so, unless they follow a point. After `pg_catalog.` all stay calls: the first fix forgot that, and broke `pg_catalog.current_date`, also in stored views.

**Test.** The case, and `postgres::stored_values::a_column_called_user_is_read_like_any_other` and `a_call_without_brackets_may_name_the_catalog` in `end_to_end`.

**Cost.** None.
