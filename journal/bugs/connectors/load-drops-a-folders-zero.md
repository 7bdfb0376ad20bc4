# connectors/load-drops-a-folders-zero

**Showed.** After `postcode=10115/`, `load --create` saved the folder `postcode=01067/` as 1067, and exited with 0. The same value in a file stops it.

**Cause.** `require_numbers` looks only at a file's own fields, though a folder's type is guessed too, and from one value.

**Fix.** A folder's value is checked like a field. So `month=01/` after `month=12/` stops `--create` too, and the message names the way on.

**Test.** The case, and `a_guessed_type_changes_no_later_folders_value`.
