# txn/combined-rename-before-the-upgrade

**Showed.** Under 516628f, `prices` gives up its name, and `ALTER TABLE next RENAME TO prices, ADD COLUMN …` follows. On febcaf38, `as_of` an earlier snapshot gives the rows of `next` as those of `prices`.

**Cause.** Format 3 kept no former names. febcaf38 [took only an alteration that changed nothing else for a rename](as-of-before-the-upgrade.md). Such renames leave the very same catalog as two plain `ADD COLUMN`s, so no rule can tell them apart.

**Fix.** The [migration](../../migration.md) takes every alteration of format 3 for a possible rename, also in a ledger that febcaf38 has upgraded already (`format3/names.rs`). This had been tried and undone, because it refuses sound queries. A refusal is the lesser harm.
To refuse every `as_of` from before the upgrade would be shorter, but a table that was never altered, or that no other can have shared a name with, is known to be right.

**Cost.** A look back past an `ALTER TABLE` of 516628f gets a 404 if any other table or view was ever altered or dropped. Two such replies of the golden folder of format 3 have become refusals.

**Test.** The case `ledger/combined-rename-before-the-upgrade`, and `upgrade_mishaps::a_name_that_passed_along_with_a_new_column_under_format_3_is_not_looked_back_at`, which replaces the expected failure.
