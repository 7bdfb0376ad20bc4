# users/catalog-functions-give-false-values

**Showed.** `to_regclass('"public"."readings"')` was NULL for an existing table, `quote_ident('order')` had no quotes, every size was NULL, and psql's `\l+` listed no database.

**Cause.** They were one-line stand-ins in `catalog.sql`, written for the queries of a few tools.

**Fix.** Names are parsed and quoted as PostgreSQL does, and looked up in lists that become constants of the query. A `regclass` or `regtype` is shown by its name. Privileges are the token's.
A size is asked of the workers: for each shard, the bytes of its largest replica. If no replica of some shard answers, the query fails.

**Considered.** Rows times a width, from the ledger, needs no call. It would be a guess, and compression makes it wrong by a large factor.

**A second bug.** The new test failed in 2 of 30 runs. A query that named no table of the catalog did not wait for the ledger, so `to_regclass` could miss a table that another gateway had just made. It waits now.

**Test.** `catalog_functions.slt` in the `queries` suite, and `introspection::a_size_is_that_of_one_copy_on_disk`.
