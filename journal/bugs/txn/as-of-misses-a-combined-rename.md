# txn/as-of-misses-a-combined-rename

**Open.** What is left of [as-of-before-the-upgrade](as-of-before-the-upgrade.md), whose fix is what was tried. Such a statement has left the same record as the other change alone.
Every alteration could be taken for a rename. That would refuse right looks back past any earlier `ADD COLUMN`, in each cluster that has altered or dropped a second table, for the sake of a form that PostgreSQL does not allow.

**Showed.** Before the upgrade, `t` was dropped, and another table took its name and got a column in one `ALTER TABLE`. The name is not marked as having passed, so a look back to before that reads the other table.

**Cause.** 516628f kept no history of names, and the upgrade knows a rename only as an alteration that changed nothing else.

**Way out.** Name no snapshot from before such a statement.

**Test.** `rules::tests::a_rename_that_came_with_another_change_before_an_upgrade_is_noticed` in the ledger, which is expected to fail.
