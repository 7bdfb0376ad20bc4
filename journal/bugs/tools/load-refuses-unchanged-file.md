# tools/load-refuses-unchanged-file

**Showed.** A file is loaded, two columns swap their names, and a third is added. Loading the same file again said that it had changed, and suggested `--as`, which would save its rows twice. Found by an independent check.

**Cause.** `load` sends all the table's present columns, and a body that names a later column fits no former declaration.

**Fix.** After a 409 it sends the batch once more, without the columns that are all NULL.

**Test.** `load::again::a_file_is_unchanged_though_its_names_have_passed_to_other_columns` in `end_to_end`.

**Cost.** One more request before a changed file is refused.

**Attack.** An independent check changed, blanked and added values after a swap and an added column, also across `RENAME TO`, `UNDROP` and a restore. Each such file was refused, and each unchanged one was known.
But the second request brings `load` within reach of the open [saving/rival-read-by-former-names](../saving/rival-read-by-former-names.md): in a restored table, a file with the same values whose header has changed to the former name of the same column counts as loaded.
