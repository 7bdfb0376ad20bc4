# writes/set-row-splits-its-aggregate

**Found by** an independent check of writes through SQL.

**Showed.** `SET (readings, state) = (SELECT count(*), 'counted' …)` stored NULL as the state where no row matched, and failed where several did.

**Cause.** Each item became a subquery of its own, so an item without an aggregate was no longer aggregated.

**Fix.** Each column picks its field from the whole subquery.

**Test.** `scripts/writes.slt` in the node crate's `queries`.

**Cost.** None.
