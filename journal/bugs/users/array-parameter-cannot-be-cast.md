# users/array-parameter-cannot-be-cast

**Found by** an independent check of everyday use. Its lines of code are those of release 0.6.

broken promise · plain use · D56, P21

**Showed.** the usual bulk upsert, `INSERT … SELECT * FROM unnest($1::bigint[], $2::timestamptz[], $3::numeric[])`, is refused for psycopg's lists: "nothing can be cast to TIMESTAMPTZ[]", and "NUMERIC is not a type here" (2 of 2 runs). So are `date[]`, `time[]` and `interval[]`, and `ARRAY[…]::timestamptz[]`, although the message advises `ARRAY[...]`. clients.md says that a parameter stands wherever a constant may, and that a cast chooses its type. No page lists the refusal.

**Cause.** crates/postgres/src/parameter.rs:138 writes the parameter as a typed array, and crates/sql/src/types.rs:171 refuses any cast of that to an array of times. Line 191 refuses the plain `NUMERIC` as an item.

**Fix.** An array is cast as its items would be. Each item of an `ARRAY[…]` gets the cast before the items share a type, and [typing](../../../crates/sql/src/typing/arrays.rs) converts those of a constant one by one, so the session's zone and a quoted number's places count as they do for one value. That replaces the rule that respelt only quoted arrays of dates and timestamps. Any other array goes through the cast's kernel, which knows no zone and would heed a text's offset, so those casts are refused. Before `finalize`, a `CHECK`, a fill or a materialized view cannot have the new forms.

Some 480 statements were compared with PostgreSQL 15, in three zones. The first try cast the items after they had been respelt, which rounded `1e-40` to 0 where the scalar is refused.

**Cost.** In a debug build, an upsert of 5,000 rows takes 2.4 s with the casts and 1.8 s without, most of it for the list of numerics. No message changes.

**Test.** The case, `answers::time` and `answers::expressions` in `sql`, and `postgres::drivers` in `end_to_end`.
