# clients/alembic-fails-on-a-serial-column

**Showed.** In an independent check of the fixes, Alembic's autogenerate failed once there were a `SERIAL` column and a view. No release had this.

**Cause.** It casts the name of the column's sequence to `regclass`, and no list has that. [Planning it again without `pg_depend`](../known/catalog-query-finds-no-keys.md) had hidden the error.

**Fix.** A search of `pg_depend` for sequences is pruned, since it can find none. psql's `\dD` is pruned likewise. Its `\dd` and `\dA+`, and the questions of Django and peewee about keys, [were mended later](django-and-peewee-cannot-list-keys.md).

**Test.** The case, and `postgres::statements::a_catalog_query_that_is_not_understood_fails` in `end_to_end`.
