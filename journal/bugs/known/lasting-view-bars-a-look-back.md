# known/lasting-view-bars-a-look-back

**Showed.** In an independent check of the documents' limits, `as_of` on a view was a 410 once rows had expired into it, though it still held all that the query needed.

**Cause.** The view was judged by its table's watermark.

**Fix.** From version 11 the ledger also [records](../../expired-times.md) when expired rows were last saved. If the folds since a snapshot have taken only its own rows, the gateway reads the table at that snapshot and the states at the last fold.

**Test.** The case, and `state_tables::a_look_back_reads_the_states_of_its_own_rows` in the node's `queries`.

**Cost.** States cannot be taken apart again, so it is still a 410 after a removal, or once later rows of those times have been folded. So is a query that reads more than the view.
