# known/catalog-query-finds-no-keys

**Showed.** An independent reading of the promises found that `SELECT to_jsonb(conname) FROM pg_constraint` gives no row for a table with a key, where P21 demands the row or an error.

**Cause.** `plan_system` plans a catalog query that it does not understand again without the tables of keys, defaults and comments, so that tools still see their tables.

**Fix.** The second planning is gone, so such a query fails. The fear that tools need it was wrong: all 72 tests of real drivers and of dbt pass without it, since their questions about foreign keys are pruned before they are planned.

**Test.** The case, and `postgres::statements::a_catalog_query_that_is_not_understood_fails` in `end_to_end`.

**Cost.** An untested tool may get an error where it saw tables without keys, defaults or comments.
