# promises/give-up-revives-a-row-that-no-fill-takes

**Found by** an independent check of the promises. Its lines of code are those of release 0.6.

broken promise · several faults · P49, D14

**Showed.** A keyed text column is retyped to `INT`, and a correction is then given up, so that an older "n/a" counts again. Every query of that column gets a 400, in 2 runs of 2. With a `CHECK` in place of the new type, the row that breaks it counts again, in 2 of 2. journal/fills-on-reading.md mentions the first.

**Cause.** A superseded row that fails a fill bars retractions, but crates/ledger/src/rules/state/give_up.rs:23 has no such bar. This is from reading.

**Fix.** Such a row has NULL in that column, which is what a fetch and a backup already showed. If a loss takes a batch whose retraction is barred, the ledger notes in it how many columns had fills, from version 13 on. The planner marks just those fills, and a marked expression is evaluated by `misfits.rs`. A query's own expressions and later fills fail as ever. A view with a retention is planned with the table's losses too, or a query would not find its expressions among the stored ones.

To refuse the give-up was proposed, but the partition would then stay out of reach until the operator had deleted rows that still have copies. A row that breaks a later `CHECK` or `NOT NULL` counts again for the same reason, as under a constraint that is `NOT VALID`.

Only a table with such a loss pays: its sums over those fills no longer come from totals, and an older view's rollup is passed over until its worker restarts. That is by reasoning. A still later `USING` that makes a value out of that NULL [needed another fix](../backups/restore-loses-a-mended-revived-value.md).

**Test.** The case, and in the suite `queries`, `a_revived_row_is_null_where_a_fill_fails` and `so_it_is_in_a_view_that_outlives_it`.
