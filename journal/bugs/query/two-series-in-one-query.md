# query/two-series-in-one-query

**Showed.** In an independent check against PostgreSQL. `k IN (SELECT * FROM generate_series(1, 2)) OR k IN (SELECT * FROM generate_series(5, 9))` counted only the first series, and called that exact.
Two joins, or two subqueries that stand for a value, went wrong likewise if they differed only in their series.

**Cause.** That of [side-of-another-series](side-of-another-series.md), within one query. Equal plans are run once, scans are compared by their names and not their rows, and every series had the same name.

**Fix.** A series is named by its first value, its last and its step. The other rows in memory, those of a transaction and of the system tables, already stand under their table's name.

**Test.** The end of `script::sides` in the node's `queries` suite.

**Cost.** None.

**Attack.** An independent check against PostgreSQL found no wrong answer: pairs of series, `VALUES` and `unnest`, empty and falling series, parameters, `now()`, steps of a month and of 30 days, aliases and the columns' names, and two tables of a transaction under one alias.
