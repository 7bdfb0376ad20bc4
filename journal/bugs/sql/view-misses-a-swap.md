# sql/view-misses-a-swap

**Showed.** A plain view that counted the rows of `t NATURAL JOIN u` gave 0 for 2 after one `ALTER TABLE` had swapped two columns' names. So did one that wrote a column as `t.'a'`. The count also changed when two transactions each gave one side of the join a column of the same name.

**Cause.** A view's text was left alone if it had no word for a renamed column and its plan read the same. A plan has only names, so a swap does not show in it. And each transaction saw only its own side of the join.

**Fix.** A view is also held to its former columns if a name passes from one column to another, and at any change of columns if it has a `NATURAL` join.

**Test.** `a_view_follows_a_swap_of_columns_that_no_word_of_it_names` and `a_natural_join_is_held_to_its_columns` in `renames`, in the suite of `sql`.

**Cost.** More views have a subquery in their text after an `ALTER TABLE`. One that has `public.t.*` cannot be rewritten so, and the change is refused.
