# edits/widened-column-bars-other-meters

**Found by** an independent check of changes to tables. Its lines of code are those of release 0.6.

broken promise · plain use · P20

**Showed.** `meter` is widened to `BIGINT`, and `DELETE … WHERE meter = 7` is erased. `as_of` for meter 8 is then a 410, in 3 runs of 3, although sql.md says that it is answered. Without the widening it is.

**Cause.** crates/query/src/predicate.rs:28 records the stamp, the old column and the new one as tested. crates/query/src/gateway/survivors.rs:60 needs `=` or `IN` on each of those, and the query has only a `CASE`.

**Fix.** From version 13 on, a criterion names the filled column alone, and means the value that it shows. A filter's fill is known by its first branch, which tests the stamp, and no statement can name that. Survivors are searched by the same expression. At a snapshot from before the new type, the criterion goes by the fill's sources, so an older bill is answered too. A `DELETE` from before the upgrade was finalized still bars the other meters. It costs the main job nothing (reasoned).

**Test.** The case, and `erased_keys::a_look_back_names_other_values_of_a_filled_column`.
