# inputs/load-keeps-a-spreadsheets-guard

**Showed.** A meter written as `="5414…"` was saved with the sign and the quotes, so no join found it.

**Cause.** Such a file is a valid batch, and was read as one.

**Fix.** `load` takes that guard off a field of CSV, and an apostrophe before five or more digits. `--keep-guards` reads as before.

**Test.** The case, and `load::exports::a_spreadsheets_guard_is_no_part_of_a_value` in `end_to_end`.
