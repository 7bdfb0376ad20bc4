# sql/prepared-time-outlives-a-new-path

**Found by** an independent check. Its lines of code are those of release 0.6.

wrong answer · unusual use · P21

**Showed.** A statement with `ts >= '2026-07-01 11:00'` is prepared in UTC. The session goes to Zurich, and changes its `search_path`. PostgreSQL then reads the statement anew, in the present zone, and counts 1 row. Tallyfold keeps the first zone, and counts 0 (2 of 2 runs). Without the change of path both count 0. PostgreSQL's result is an accident of its plan cache, so this may as well be a listed difference.

**Cause.** crates/postgres/src/session/instants.rs:36 writes the offsets into the statement's text for good, and knows of no change of path.

**Fix.** A statement keeps its first text and a digest of its search path. When it runs under another path, it begins anew from that text, in the present zone. A statement that has run in another zone takes the memory of both texts.

**Test.** The case.
