# record/session-loses-rewritten-and-folded-rows

**Found by** an independent check of the fixes of queries.

**Showed.** [Rewritten rows](session-loses-rewritten-rows.md) expired into a view, their partition died, and the session's partial answer lacked them.

**Cause.** The check went by the removals of the view's states, and not by those of its table.

**Fix.** States that came after the session's snapshot bar the answer if a batch from before the table's last removal has expired there.

**Test.** The case, and `a_session_keeps_rows_that_were_saved_anew_and_folded` in the node's `queries`.
