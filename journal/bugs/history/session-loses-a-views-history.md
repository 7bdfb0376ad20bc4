# history/session-loses-a-views-history

**Showed.** In an independent record of requests, a session read 600 from a view. The rows expired into it, a partition died, and the same session got a partial 400.

**Cause.** A session is held to the batches of the snapshots that it has covered, and states have later snapshots than their rows.

**Fix.** It is also held to a partition's states if a batch that it had covered there has expired. The tallies already have that snapshot.

**Test.** The case, and `state_tables::a_session_keeps_the_rows_that_were_folded` in the node's `queries`.
