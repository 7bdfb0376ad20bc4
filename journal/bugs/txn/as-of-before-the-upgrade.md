# txn/as-of-before-the-upgrade

**Showed.** If a name had passed to another table or view under `516628f`, a look back after the upgrade still gave the new holder's rows under it.

**Cause.** The [history of names](as-of-other-table.md) began empty at the upgrade.

**Fix.** The upgrade works it out from the catalog. An `ALTER TABLE` that changed nothing else was a rename, and a view is no younger than the next table by id. A name counts as having passed when its holder got it, if any other may have had it: a table that was renamed, a dropped table or view of that name, or one that is gone without a trace.

**Test.** `rules::tests::a_name_that_may_have_passed_before_an_upgrade_is_not_taken_for_a_fresh_one` in the ledger.

**Cost.** Some names that never had another holder are refused for snapshots before their holder got them. The rows can still be read, from the view's tables or after renaming the table to a fresh name. A `RENAME TO` that shared one `ALTER TABLE` with another change, which PostgreSQL does not allow, has left no trace and [is not noticed](combined-rename-before-the-upgrade.md).
