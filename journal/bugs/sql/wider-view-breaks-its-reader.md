# sql/wider-view-breaks-its-reader

**Showed.** `CREATE OR REPLACE VIEW v` added a column, and a view over `v AS s (x)` could no longer be read.

**Cause.** A list of names must name every column. The check of a view's readers looked only for `*`, `NATURAL` and the new names.

**Fix.** The replacement is refused if a reader that had a plan would have none.

**Test.** `renames::a_view_is_not_widened_under_a_list_of_its_columns` in the suite of `sql`.

**Cost.** The readers are planned at each replacement.
