# sql/table-of-rounded-means-holds-doubles

An independent check found this before the feature was released.

**Showed.** `CREATE TABLE bills AS SELECT round(avg(kwh), 2)` made a column of doubles, whose sum was 62.489999999999995.

**Cause.** The column took the type in which a numeric is shown.

**Fix.** It is refused until the query casts it, as a column must state its scale. So is a wall-clock time outside UTC, which would have become an instant.

**Test.** `postgres::compound::a_table_is_made_from_a_query_whole_or_not_at_all`.
