# safety/view-grows-with-its-table

**Showed.** After 1,599 columns were added under a view of many `SELECT *`, nodes took 13 s to plan it, where no timeout could stop them.

**Cause.** The cost of planning a view was checked only at `CREATE`.

**Fix.** An `ALTER TABLE` that changes columns plans each view over the new table in a sandbox, and is refused if one takes over five times what `CREATE` allows. Nodes still plan views themselves, so one that had grown before the upgrade stays slow until it is dropped.

**Test.** `costly::columns_are_refused_that_would_make_a_view_costly_to_plan` in the `end_to_end` suite.

**Cost.** One more planning for each view at such an `ALTER TABLE`, which may be refused with 413.
