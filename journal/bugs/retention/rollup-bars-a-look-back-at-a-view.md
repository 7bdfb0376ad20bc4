# retention/rollup-bars-a-look-back-at-a-view

**Found by** an independent check of the core.

**Showed.** After its rows had expired, `as_of` on a lasting view got a 410 under `ROLLUP`, and so did any query that read the view twice.

**Cause.** The gateway told from the fragments whether a query read the view's table only through the view. It could do so only for exactly two.

**Fix.** The planner says so, since it knows by which names a table was reached.

**Test.** The case, and `state_tables::a_look_back_reads_the_states_of_its_own_rows` in the node's `queries`.
