# edits/cleaned-column-holds-up-backups

**Found by** an independent check of changes to tables. Its lines of code are those of release 0.6.

crash or hang · plain use · P8, P53

**Showed.** a keyed table has 500,000 dates as texts in a wrong form. An `UPDATE` mends them, and the column becomes a `DATE` by `USING to_date(…)`. The backup has then not ended after 120 s, in 2 runs of 2, where the whole control takes 4 s. Its end was not awaited. A fetch of 400,000 such rows is a 503 after 30 s, in 2 runs of 2.

**Cause.** crates/sql/src/fill.rs:256 finds the superseded rows that fail a fill by halving. That takes two evaluations for each such row, and each is a call to a sandbox unless the fill's cost is known.

**Fix.** The search for rows that fail has moved to where the expression runs, so a slice takes one call to a sandbox. After the first failure, rows with equal values share an evaluation, and the step grows and shrinks with the failures, so a bad value costs one evaluation and not two. The case takes 6 s on a build for tests. The main job has no fills.

**Test.** The case, and `misfits::tests::each_bad_row_is_null_and_each_other_has_its_value`.
