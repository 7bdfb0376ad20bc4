# txn/no-columns-no-rows

**Showed.** In an independent check, `SELECT FROM t WHERE x > 1` succeeded over the PostgreSQL port and gave no rows, though two matched. HTTP gave them. A cursor over such a query sent rows without a description, which psycopg took for a broken protocol.

**Cause.** The port takes an answer without columns for that of a change, and dropped its rows. [The same mistake](../safety/unread-answers-pass-their-budget.md) had been mended only for HTTP.

**Fix.** The port goes by whether the statement is a query, and sends its rows without columns, as PostgreSQL does. A relative: `tallyfold sql` printed only "done" for such rows, and now counts them.

**Test.** `postgres::sessions::a_query_without_columns_has_its_rows` and `shell::rows_without_columns_are_counted` in `end_to_end`, and the case of this name.

**Cost.** None.

**Attack.** The first fix refused such a query. An independent check found `EXISTS`, `count(*)` and `INSERT … SELECT` over such subqueries right, and empty probes too, but a probe like `SELECT FROM pg_class WHERE false` was now refused. So it is answered, also by a cursor, a portal and `COPY`. A bare `SELECT`, and `UNION` of such queries, are syntax errors, as before.
Another check found the second fix as PostgreSQL 15 has it in Describe, a suspended portal, `EXECUTE`, `MOVE`, `COPY` and asyncpg.
