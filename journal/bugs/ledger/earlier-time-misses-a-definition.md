# upgrades/earlier-time-misses-a-definition

**Found by** an independent check of the ledger's fixes.

**Showed.** As of a time from before an upgrade, a table that had been made or renamed just before it got a 404, and a column that had just been added a 400. So did times of the first seconds after `finalize`.

**Cause.** Without stamps a time lies between two snapshots. The query ran at the first, and only an answer was checked against the second, never a refusal. And the search for a stamp gave up at any unstamped change since the last note, even if a later stamp settled the time.

**Fix.** A query that is refused for its names at the first snapshot is tried at the second. If it has an answer there, it gets the 410 that names both. That costs such a query a second run. The search goes on past unstamped changes.

**Test.** The case, `years::a_time_without_stamps_is_refused_if_its_tables_changed` in `queries`, and `a_time_names_its_very_snapshot_or_two_that_enclose_that`.
