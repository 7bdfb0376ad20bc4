# tools/load-before-the-upgrade

**Open.** What is left of [load-revives-expired](load-revives-expired.md) and [load-old-name-is-lost](load-old-name-is-lost.md), whose fixes are what was tried. In both cases the table has nothing by which the file could be told from a new one, so only refusing every new file would mend them.

**Showed.** A file that 516628f had loaded grew by a fresh row after its batch had expired. Its next load brought the expired row back. And a shorter copy of a file that 516628f had loaded as `my log` was taken for a new file.

**Cause.** That version marked no cuts, so an expired batch leaves no trace. And it hashed a first row with a name that the table does not keep, if that has over 64 characters, or others than ASCII letters, digits and `._-`. A digest tells nothing of a batch's beginnings.

**Way out.** Load each file that may still grow once after the upgrade, which marks its end. Give a copy the former name with `--as`.

**Test.** `load::again::rows_that_an_earlier_version_has_loaded_and_that_have_expired_do_not_come_back` and `a_shorter_copy_of_a_file_whose_name_an_earlier_version_has_mangled_is_known`, which are expected to fail.
