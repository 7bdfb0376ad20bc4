# sessions/temporary-table-ends-all-retries

**Found by** an independent check of clients' connections. Its lines of code are those of release 0.6.

broken promise · unusual use · D10, D3

**Showed.** A session has a temporary table with `ON COMMIT DELETE ROWS`, which it does not use. Its plain `UPDATE`s of another table, outside any transaction, then fail with 40001 whenever they meet a rival: over 40 of 60, in 3 of 3 runs. Its commits also fail under `SET LOCAL as_of` (22023) or a late `READ ONLY` (25006).

**Cause.** crates/postgres/src/session/temporary.rs:58 runs a `TRUNCATE` before each commit, as if the client had sent it. That takes the session's settings, and counts as a second statement, so session/control.rs:169 no longer takes the write for a lone one.

**Fix.** `ON COMMIT DELETE ROWS` truncates only the tables to which the transaction has added rows, and neither `as_of` nor `READ ONLY` binds what `ON COMMIT` does. A commit is quicker by one statement for each idle temporary table.

**Test.** The case, and `postgres::rivals::a_lone_update_is_tried_again_under_a_row_limit_and_beside_a_temporary_table`.
