# sessions/limited-fetch-is-not-tried-again

**Found by** an independent check of clients' connections. Its lines of code are those of release 0.6.

broken promise · plain use · D10, D56

**Showed.** Four asyncpg clients each call `fetchval("UPDATE counters SET n = n + 1 … RETURNING n")` outside any transaction. About 40 of 60 calls fail with 40001, in 3 of 3 runs. With `fetch` none does, and sql.md says that such a statement reads its rows again. No update is lost.

**Cause.** crates/postgres/src/extended.rs:326 commits before it sends rows only if `Execute` has no limit. `fetchval` and `fetchrow` ask for one row, so that is sent first, and session/control.rs:201 then forbids another try. By reading, a `Sync` that has not yet arrived has the same effect (link.rs:107).

**Fix.** A write that a `Sync` follows is committed first, whatever its limit of rows. The session waits up to 250 ms for the next message to see whether it is one. No client awaits a reply before it has sent that message.

**Test.** The case, and `postgres::rivals::a_lone_update_is_tried_again_under_a_row_limit_and_beside_a_temporary_table`.
