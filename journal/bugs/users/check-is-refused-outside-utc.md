# users/check-is-refused-outside-utc

**Found by** an independent check of everyday use. Its lines of code are those of release 0.6.

broken promise · plain use · D1

**Showed.** in a session in Zurich, `CREATE TABLE` with `CHECK (ts >= '2026-01-01')` is refused: "a view does not keep the session's time zone" (2 of 2 runs). So is the same with `TIMESTAMPTZ '…'`, and a check that readings fall on a quarter hour. sql.md says that checks and defaults hold with a wall-clock time "in the zone of the session that declared it". Defaults do, and PostgreSQL takes all three.

**Cause.** crates/sql/src/declare/rules.rs:180 treats a check as a materialized view, which is always read in UTC.

**Fix.** It is open. This has been proposed: save a check with the zone that declared it, as a default is, or with that zone written into its constants and calls.

**Test.** The case, which is expected to fail.
