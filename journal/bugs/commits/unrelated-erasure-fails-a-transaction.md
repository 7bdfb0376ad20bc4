# An unrelated erasure fails a transaction

**Showed.** In a table without a key, two transactions updated and deleted one row each. A row of another meter and month was deleted and erased before they committed, and both got 40001, `deleted or updated the same rows` (D10, D60). With the default settings, 1,976 updates of other rows did the same, since 256 waiting deletions begin an erasure. clients.md allows that only beyond 1 MiB of updated rows, and at the same times.

**Cause.** The erased predicate is forgotten, so `check_removal` in crates/node/src/writes/validation.rs and `may_have_deleted` in crates/ledger/src/rules/removals.rs take any erased removal for a rival. Neither looks at its gap.

**Fix.** An erased removal is a rival only if its gap meets the times of the rows. The ledger's rule changes with version 11. A gap's `cluster_by` values cannot narrow that, since an erasure forgets them.

**Test.** The case, and `corrections::only_an_erasure_of_the_same_times_conflicts` in `queries`.

**Cost.** None.
