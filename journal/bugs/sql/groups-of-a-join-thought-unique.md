# sql/groups-of-a-join-thought-unique

**Showed.** Totals by meter are joined to a table and grouped by meter and time. Over that, `GROUP BY meter ORDER BY 2 DESC LIMIT 10` gives
5 rows instead of 3, `GROUP BY meter, ts` gives 3 instead of 5, and a running sum ignores peers. sql/unnest-keeps-unique-keys has the same
cause.

**Cause.** DataFusion deduces which columns are unique, wrongly after a join or `unnest`, and then drops keys, drops a `DISTINCT`, or
ignores peers.

**Fix.** No step sees such a deduction. `relations.rs` clears them from each item of a `FROM` while it is planned, and from every schema
before a rule runs. A plain `DISTINCT` is made an aggregate beforehand.

**Test.** `script::gateway` in the `queries` suite of `tallyfold-node`.

**Cost.** A column that is neither grouped nor aggregated is now always refused, as in PostgreSQL.
