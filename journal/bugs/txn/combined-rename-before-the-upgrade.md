# txn/combined-rename-before-the-upgrade

**Open.** It concerns only snapshots from before the upgrade, and a form of `ALTER TABLE` that PostgreSQL does not allow.

**Showed.** Under `516628f`, `prices` gives up its name, and `ALTER TABLE next RENAME TO prices, ADD COLUMN …` follows. After the upgrade, `as_of` an earlier snapshot gives the rows of `next` as those of `prices`, where it should be refused.

**Cause.** That version kept no former names of tables. The upgrade [takes an alteration that changed nothing else for a rename](as-of-before-the-upgrade.md), and this one changed something else.

**Tried.** Taking every alteration for a possible rename. That refuses ordinary looks back past an `ADD COLUMN` or a new retention once two tables have been altered, and the golden folder of format 3 no longer gave its answers. It was undone.
No rule can tell the two apart in general: the test shows that such renames leave the very same catalog as two plain `ADD COLUMN`s, whose look back must be answered.

**Test.** `rules::tests::a_name_that_passed_along_with_a_new_column_before_an_upgrade_is_noticed` in the ledger, which is expected to fail.
