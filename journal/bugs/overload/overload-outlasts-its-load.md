# overload/overload-outlasts-its-load

**Found by** following up the failures of the `corrected` benchmark at a small scale.

**Showed.** 300 producers corrected a keyed table for 60 s, on three nodes with two cores between them. Queries failed for 128 s after the load had ended. With 60 producers of 50,000 rows a batch, they still failed after 300 s.

**Cause.** A replica whose resolver lagged delayed each copy by itself, and by a second at most. So the rows that it took grew with the number of senders and the size of their batches, and the backlog had no bound.

**Fix.** A shard [limits its unresolved rows](large-correction-starves-live-batches.md). Beyond that, all senders together get 5,000 rows a second, and the rest a 429. A statement waits instead, since it cannot be sent again in part.

That uncovered a second queue. The 60 producers claimed three million new keys at once. On a starved test build the ledger then held 16 elections, saved nothing, and needed 44 s to recover. Each replica of the ledger now has at most 32,768 keys in flight.

**Test.** The case, and `a_lagging_resolver_has_a_flood_refused_and_lets_a_statement_wait`.

**Cost.** Corrections are taken no faster than they are resolved. A partition of which two replicas are rebuilding their lists takes 5,000 rows a second in batches of each size until one is done.
