# edits/cascade-drops-an-unrelated-view

**Found by** an independent check of changes to tables. Its lines of code are those of release 0.6.

broken promise · unusual use · P21, D15

**Showed.** a view has `sum(wh) AS total`, or reads `note` of a joined table. Its own table has an unused column of that name, and `wh` is renamed. Dropping the unused column is then refused, as is a new type for it. With `CASCADE` the view is dropped for good, in 3 runs of 3. PostgreSQL keeps it.

**Cause.** crates/sql/src/alter.rs:256 rewrites the view over a subquery of every column whose name is a word of its text. So does plain_view.rs:333. `users_of_dropped` then takes that subquery's columns for read ones.

**Fix.** It is open. This has been proposed: keep only the columns that the view's plan reads, or rewrite the subquery again before asking whether a column is used.

**Test.** The case, which is expected to fail.
