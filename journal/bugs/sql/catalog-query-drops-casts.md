# sql/catalog-query-drops-casts

**Showed.** In a statement that names `pg_catalog` and reads no table of data, `'abc'::pg_catalog.varchar(2)` and `'abc'::"char"` gave
`abc`, `ARRAY[1.5]::int[]` kept its half, and any `COLLATE` was ignored.

**Cause.** `system/respell.rs` dropped a type's modifiers, every cast to an array and every collation, since tools write ones that change
nothing.

**Fix.** It drops only collations that order by bytes, and casts to arrays of the catalog's own types. `"char"` keeps one character, and a
qualified type with modifiers is refused.

**Test.** `postgres::drivers::a_query_of_the_catalog_carries_out_its_casts_or_refuses_them` in `end_to_end`.

**Cost.** None.

**Attack.** An independent check found that `ARRAY[1.5]::int2[]` and `::pg_catalog.int4[]` still kept the half. Such a cast of a written
list is now carried out or refused. Of a character of several bytes, `"char"` keeps all, and PostgreSQL the first.
