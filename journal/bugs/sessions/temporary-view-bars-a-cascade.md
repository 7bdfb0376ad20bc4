# sessions/temporary-view-bars-a-cascade

**Found by** an independent check of the fixes to sessions. It is open, and release 0.6 has it too.

broken promise · plain use · D15, P21

**Showed.** While a session has a temporary view of a table, another's `DROP TABLE … CASCADE` gets a 400. PostgreSQL drops the view.

**Cause.** The dependants are dropped by generated SQL, which may not name another session's schema.

**Proposed fix.** Drop them by steps, and not by text. It was not tried.

**Test.** The case, which is expected to fail.
