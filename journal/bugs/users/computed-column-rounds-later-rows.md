# users/computed-column-rounds-later-rows

**Found by** an independent check of a data team's tools against PostgreSQL.

**Showed.** `CREATE TABLE bills AS SELECT 0.08 AS rate` made a `DECIMAL(2,2)`, which stored next month's 0.077 as 0.08.

**Cause.** Each column got the digits that typing had worked out for the first query's values.

**Fix.** `typing/declared.rs` follows PostgreSQL's type modifier through the plan. A decimal keeps its digits only if it is a table's column or a cast that names them. Any other becomes plain `NUMERIC`, with more places if it has more.

**Test.** `scripts/writes.slt` in the node crate's `queries`.

**Cost.** Such a column shows 16 places, and holds 22 digits before the point. A wider value needs a cast.
