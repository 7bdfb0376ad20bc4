# users/check-is-refused-outside-utc

**Found by** an independent check of everyday use. Its lines of code are those of release 0.6.

broken promise · plain use · D1

**Showed.** in a session in Zurich, `CREATE TABLE` with `CHECK (ts >= '2026-01-01')` is refused: "a view does not keep the session's time zone" (2 of 2 runs). So is the same with `TIMESTAMPTZ '…'`, and a check that readings fall on a quarter hour. sql.md says that checks and defaults hold with a wall-clock time "in the zone of the session that declared it". Defaults do, and PostgreSQL takes all three.

**Cause.** crates/sql/src/declare/rules.rs:180 treats a check as a materialized view, which is always read in UTC.

**Fix.** A check that depends on the zone is stored as `in_time_zone('Europe/Zurich', condition)`, and typing reads the condition in that zone. The zone is part of the text, so batches, `load`, `LIKE`, renames and backups needed nothing more. A field beside the text would have had to reach each of them. Such a check waits for version 13.

The same mistake was in the other direction: `VALIDATE CONSTRAINT` read a check from UTC in its own session's zone, and `LIKE` and a new type refused it. They now read it in UTC.

**Test.** The case, and `users/check-keeps-its-zone`.
