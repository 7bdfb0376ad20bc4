# edits/cascade-drops-an-unrelated-view

**Found by** an independent check of changes to tables. Its lines of code are those of release 0.6.

broken promise · unusual use · P21, D15

**Showed.** a view has `sum(wh) AS total`, or reads `note` of a joined table. Its own table has an unused column of that name, and `wh` is renamed. Dropping the unused column is then refused, as is a new type for it. With `CASCADE` the view is dropped for good, in 3 runs of 3. PostgreSQL keeps it.

**Cause.** crates/sql/src/alter.rs:256 rewrites the view over a subquery of every column whose name is a word of its text. So does plain_view.rs:333. `users_of_dropped` then takes that subquery's columns for read ones.

**Fix.** The subquery lists only the columns that the view's plan names of that table. A second plan, with all the others under hidden names, must be the same, or else the words of the text decide as before. That costs three plans for each materialized or rewritten view in an `ALTER TABLE`, and the main job nothing (reasoned).

A text that an earlier release has rewritten keeps its list, since it cannot be told from a subquery that a user wrote.

**Test.** The case, and `renames::a_rewritten_view_depends_only_on_the_columns_that_it_reads`.
