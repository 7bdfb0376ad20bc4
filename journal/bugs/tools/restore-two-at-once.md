# tools/restore-two-at-once

**Showed.** A table was dropped and made anew under its temporary name while a restore filled it. That restore published it without its rows, and exited with 0. A second restore does that if it finds a table between the statements that declare it.

**Cause.** Batches and the last rename go by name.

**Fix.** A restore notes its tables' ids once they are declared, and fails if they have others before or after the renames.

**Test.** `backup::mishaps::a_table_that_a_rival_restore_has_begun_anew_is_not_called_restored`, end to end.

**Cost.** Two more requests.

**Attack.** A restore of tables with swapped and added columns, and of views, was killed after each of its requests and run again. Each time the rows were there once.
