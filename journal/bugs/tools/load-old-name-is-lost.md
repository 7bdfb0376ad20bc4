# tools/load-old-name-is-lost

**Showed.** A file that 516628f had loaded as `my log` counted twice once it was rotated.

**Cause.** [Its first row](load-renamed-file.md) was hashed with its name, of which the table has only `my_log`.

**Fix.** A new file is also compared with the digests of the first batches of files that have no claim, and whose label may not be their name. If it is too short for that, it is compared with the first row that is left in that batch.

**Test.** `load::again::a_file_whose_name_an_earlier_version_has_mangled_is_known_under_another` and `a_shorter_copy_of_a_file_whose_name_an_earlier_version_has_mangled_is_known`, end to end.

**Cost.** In a table with such files, the beginning of each new file is read twice, and hashed once for each of them. A run with a short new file fetches each of their first batches that is longer, once. Any name with `_` counts as such, so that may be many. `--as` skips it.

**Attack.** Both tests fail without the comparison. A shorter copy at first still counted twice, and the saved rows have mended that. If all its rows have been removed, it is a [new file](load-before-the-upgrade.md).
