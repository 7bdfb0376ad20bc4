# safety/temporary-table-open-over-http

**Showed.** An independent check of tokens found another session's temporary table in `system.tables`, and then fetched, retracted and saved its batches.

**Cause.** Only names in SQL were checked against the session.

**Fix.** No request without a session reaches a temporary table, and `system.tables` lists those of other sessions only for an admin.

**Test.** The case, and `a_temporary_table_is_out_of_reach_over_http` in `end_to_end`.

**Cost.** None.
