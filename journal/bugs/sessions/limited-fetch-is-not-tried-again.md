# sessions/limited-fetch-is-not-tried-again

**Found by** an independent check of clients' connections. Its lines of code are those of release 0.6.

broken promise · plain use · D10, D56

**Showed.** Four asyncpg clients each call `fetchval("UPDATE counters SET n = n + 1 … RETURNING n")` outside any transaction. About 40 of 60 calls fail with 40001, in 3 of 3 runs. With `fetch` none does, and sql.md says that such a statement reads its rows again. No update is lost.

**Cause.** crates/postgres/src/extended.rs:326 commits before it sends rows only if `Execute` has no limit. `fetchval` and `fetchrow` ask for one row, so that is sent first, and session/control.rs:201 then forbids another try. By reading, a `Sync` that has not yet arrived has the same effect (link.rs:107).

**Fix.** It is open. This has been proposed: If a `Sync` follows, commit first whatever the limit, and then send up to that many rows.

**Test.** The case, which is expected to fail.
