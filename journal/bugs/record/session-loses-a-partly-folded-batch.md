# record/session-loses-a-partly-folded-batch

**Showed.** In an independent check of sessions, a client read a day of a lasting view. That day's rows expired into the view while their batch stayed for its younger rows, and the table was then truncated.
With the partition out of reach, the same session got a partial answer without that day, where P24 demands `would_go_backwards`.

**Cause.** A session was held to a view's states only if a batch that it had covered had expired whole. The table's own shard caught the other case, but not once all its batches were removed.

**Fix.** Where rows expire by their own times, any batch that the session has covered counts, removed or not.

**Test.** The case, and `state_tables::a_session_keeps_what_a_removed_batch_has_left` in `queries`.

**Cost.** Such a session is refused too if all the states in that partition come from batches that it has not seen.
