# clients/django-and-peewee-cannot-list-keys

**Showed.** In an independent check of the fixes, Django's `get_constraints` and peewee's `get_columns` and `get_indexes` failed once any table had a key. So did psql's `\dd` and `\dA+`. On `02dc40cf` their questions about keys were answered, wrongly, with no rows.

**Cause.** Their SQL was never understood, which [a second planning without keys](../known/catalog-query-finds-no-keys.md) had hidden.

- They go through a key's columns by `WITH ORDINALITY`, `generate_subscripts` in `FROM`, and `ARRAY(SELECT …)`.
- In a query of the catalog, a column beside a `*` lost its name for the query around it, since the columns of that `*` were not known.
- `generate_subscripts` and `array_upper` counted the columns of an index from 1, where its subscripts begin at 0. So `indkey[k]` over those subscripts left out a key's first column, also on `02dc40cf`.
- `tableoid` and `amhandler` were missing.

**Fix.** `system/arrays.rs` writes the three forms as lateral subqueries and `array_agg`, in queries of the catalog only. The other causes are mended where they were.

**Compared.** With PostgreSQL 15, the introspection of Django 4.2 and 5.2 (with `inspectdb`) and of peewee 3.17 and 4.5 now differs only in that there are no sequences, a view's text is as it was written, and a materialized view has columns in `information_schema`. SQLAlchemy 2.0 and 2.1 answer as before.
Of 589 forms of psql's backslash commands, and of pgcli's, none fails that answered on `02dc40cf`. These fail on both: `\d` of an index, `\dp`, `\dT+`, `\dP+`, `\dconfig`, `\sv`, `\sf`, and the lists of conversions, text search, large objects, subscriptions, user mappings, default privileges and members of operator families.

**Test.** The case, and `script::catalog_keys` in `queries`.
