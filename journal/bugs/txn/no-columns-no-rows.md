# txn/no-columns-no-rows

**Showed.** In an independent check, `SELECT FROM t WHERE x > 1` succeeded over the PostgreSQL port and gave no rows, though two matched. HTTP gave them. A cursor over such a query sent rows without a description, which psycopg took for a broken protocol.

**Cause.** The port takes an answer without columns for that of a change, and dropped its rows. [The same mistake](../safety/unread-answers-pass-their-budget.md) had been mended only for HTTP.

**Fix.** The port refuses a query whose result has no columns, with 0A000. Subqueries, as in `EXISTS (SELECT FROM t)`, need none. A relative: `tallyfold sql` printed only "done" for such rows, and now counts them.

**Test.** `postgres::sessions::a_query_without_columns_is_refused_and_not_called_empty` and `shell::rows_without_columns_are_counted` in `end_to_end`, and the case of this name.

**Cost.** PostgreSQL answers such a query, and here it must select something. That goes for `COPY (…) TO` too.
