# sql/view-misreads-its-sources

**Showed.** A plain view over `tallyfold.public.t` gave 20 for 1 after two columns had swapped their names, and its table could be dropped. A view with a `WITH` query called like its table, or like a name that the table got later, barred every further rename. A call of `generate_series` was taken for a table of that name.

**Cause.** `ALTER TABLE` and `DROP` told what a view reads by other rules than the planner's.

**Fix.** One walk, `syntax/sources.rs`, says which items of a `FROM` stand for a table or a view. It knows names of three parts, calls, and how far a `WITH` query reaches.

**Test.** Three in `renames`, in the suite of `sql`.

**Cost.** None.

**Attack.** An independent check tried quoted and qualified names, and `WITH` queries of every reach, and found no source misread. A view with `public.t.*`, or with a `WITH` query called `"public.t"`, still bars some changes of its table, with an error.
