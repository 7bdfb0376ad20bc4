# sql/correlated-columns-of-one-name

**Showed.** `LATERAL (SELECT a.id FROM readings a JOIN readings b ON … WHERE b.id = m.meter)` matches on `a.id`: 3 wrong rows instead of 2.
Over groups, `EXISTS (… WHERE a.meter = m.meter AND b.meter = m.feeder)` finds none of 2 rows, and a scalar `count(*)` is wrong too.

**Cause.** DataFusion lifts the columns that a subquery is matched by out under their bare names, so two of one name became one.

**Fix.** `decorrelation.rs` has such a subquery, and every lateral one, matched by copies that have names of their own. That also keeps the
`ON` of a lateral join from reading an inner table that is called like an outer one.

**Test.** `script::subqueries` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
