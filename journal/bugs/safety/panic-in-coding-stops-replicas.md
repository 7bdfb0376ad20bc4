# safety/panic-in-coding-stops-replicas

**Showed.** By reading, and with no input known that does it: a panic while a delta is decoded, a table's labels are studied or a segment is coded would stop the node. Every replica does the same work on the same rows.

**Cause.** Only the work of queries and summaries was contained.

**Fix.** These three fail as they do for any error. The copy is sent whole, the labels stay, and the rows stay in the files that have them. An independent check added the coding of a delta, which would have stopped each node that the producer tried in turn.

**Test.** `a_panic_in_coding_or_decoding_a_delta_costs_only_that_delta`, in ingest's `intake/delta.rs`, with a panic that only the tests' build has. The other two have none that runs by itself. A build with a panic planted in each of them, and in rollups, dictionaries and the cache, kept all its nodes and gave right answers. With one planted in the coding of a delta, `deltas::replicas_that_can_remember_nothing_still_get_every_copy` fails without the fix and passes with it.

**Cost.** None.
