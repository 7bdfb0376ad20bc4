# tools/shell-closed-pipe

**Showed.** Under `| head -1` a script stopped early, with exit code 0.

**Cause.** A closed pipe was taken for the end of the script.

**Fix.** If a statement is left, the shell names its line and exits with 1.

**Test.** `shell::a_script_that_was_not_run_to_its_end_is_a_failure`, end to end.

**Cost.** None.
