# edits/cleaned-column-holds-up-backups

**Found by** an independent check of changes to tables. Its lines of code are those of release 0.6.

crash or hang · plain use · P8, P53

**Showed.** a keyed table has 500,000 dates as texts in a wrong form. An `UPDATE` mends them, and the column becomes a `DATE` by `USING to_date(…)`. The backup has then not ended after 120 s, in 2 runs of 2, where the whole control takes 4 s. Its end was not awaited. A fetch of 400,000 such rows is a 503 after 30 s, in 2 runs of 2.

**Cause.** crates/sql/src/fill.rs:256 finds the superseded rows that fail a fill by halving. That takes two evaluations for each such row, and each is a call to a sandbox unless the fill's cost is known.

**Fix.** It is open. This has been proposed: evaluate with NULL for a failed row in one pass, within one call to the sandbox.

**Test.** The case, which is expected to fail.
