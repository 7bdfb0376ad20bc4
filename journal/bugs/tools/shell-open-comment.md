# tools/shell-open-comment

**Showed.** A script inside a comment that was never closed was skipped in silence.

**Cause.** Any text from `/*` to a final `*/` was taken for a closed comment.

**Fix.** The nesting decides. An open comment goes to the gateway, which refuses it.

**Test.** `shell::a_script_that_was_not_run_to_its_end_is_a_failure`, end to end.

**Cost.** None.
