# users/array-parameter-cannot-be-cast

**Found by** an independent check of everyday use. Its lines of code are those of release 0.6.

broken promise · plain use · D56, P21

**Showed.** the usual bulk upsert, `INSERT … SELECT * FROM unnest($1::bigint[], $2::timestamptz[], $3::numeric[])`, is refused for psycopg's lists: "nothing can be cast to TIMESTAMPTZ[]", and "NUMERIC is not a type here" (2 of 2 runs). So are `date[]`, `time[]` and `interval[]`, and `ARRAY[…]::timestamptz[]`, although the message advises `ARRAY[...]`. clients.md says that a parameter stands wherever a constant may, and that a cast chooses its type. No page lists the refusal.

**Cause.** crates/postgres/src/parameter.rs:138 writes the parameter as a typed array, and crates/sql/src/types.rs:171 refuses any cast of that to an array of times. Line 191 refuses the plain `NUMERIC` as an item.

**Fix.** It is open. This has been proposed: cast an array item by item, with the scalar's rules.

**Test.** The case, which is expected to fail.
