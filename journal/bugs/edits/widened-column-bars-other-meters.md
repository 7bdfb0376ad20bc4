# edits/widened-column-bars-other-meters

**Found by** an independent check of changes to tables. Its lines of code are those of release 0.6.

broken promise · plain use · P20

**Showed.** `meter` is widened to `BIGINT`, and `DELETE … WHERE meter = 7` is erased. `as_of` for meter 8 is then a 410, in 3 runs of 3, although sql.md says that it is answered. Without the widening it is.

**Cause.** crates/query/src/predicate.rs:28 records the stamp, the old column and the new one as tested. crates/query/src/gateway/survivors.rs:60 needs `=` or `IN` on each of those, and the query has only a `CASE`.

**Fix.** It is open. This has been proposed: record the shown column that was tested, recognise its fill in a query's filter, and search for survivors by that expression.

**Test.** The case, which is expected to fail.
