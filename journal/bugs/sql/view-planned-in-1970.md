# sql/view-planned-in-1970

**Showed.** With a view over `generate_series(now(), …, interval '1 second')` up to a fixed day, every `ALTER TABLE` of its table ran out of memory. A view that has no plan when `now()` is zero gained added columns in its `*` and changed their names, and could be replaced under its readers.

**Cause.** To compare a view's plans, and to find the types of parameters, `now()` was taken as the start of 1970. A series is worked out while it is planned. Two plans that had both failed counted as equal.

**Fix.** They are planned at the time of the statement. A view that has no plan even then is held to its former columns.

**Test.** `renames::a_view_that_depends_on_the_time_keeps_its_columns` in the suite of `sql`.

**Cost.** None.

**Attack.** An independent check found no fault with the time, but [one beside it](wider-view-breaks-its-reader.md) in the check of a replacement.
