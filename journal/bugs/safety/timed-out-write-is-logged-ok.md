# safety/timed-out-write-is-logged-ok

**Found by.** An independent check of safety.

**Showed.** A write that ran into its timeout had the outcome `ok` in the node's log.

**Cause.** The line took its outcome from the gateway, which only plans a write.

**Fix.** The entry of `system.query_log` and that line now get their outcome in one place, when the statement ends.

**Test.** `introspection::a_write_is_logged_with_the_outcome_that_its_client_is_told` in `end_to_end`.

**Cost.** None.
