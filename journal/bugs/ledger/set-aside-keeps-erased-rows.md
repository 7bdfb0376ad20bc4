# ledger/set-aside-keeps-erased-rows

**Showed.** `system.erasures` said `done` while a deleted name was in a node's `set-aside`.

**Cause.** A worker answered only for the store that it uses.

**Fix.** It reports no erasure of a table as done while it has set aside a shard of that table, and `waiting_for` names it.

**Test.** `garbage::no_erasure_is_done_while_a_store_that_was_set_aside_may_have_its_rows`, in ingest's stories.

**Cost.** Such erasures wait until the operator has deleted `set-aside` and restarted the node.
