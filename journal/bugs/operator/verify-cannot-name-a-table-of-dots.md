# operator/verify-cannot-name-a-table-of-dots

**Showed.** `verify` failed with a 404 on a table called `..`.

**Cause.** A URL folds that name away, even if it is escaped.

**Fix.** `?table=NAME` stands in for a `-` in the path of any of a table's resources. The node moves it into the path before routing, so rights are checked on the real name. The client uses that for `.` and `..`, and so every command does.

**Test.** The case, and `verify::a_table_whose_name_a_url_would_fold_away_is_verified` in `end_to_end`.
