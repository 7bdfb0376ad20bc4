# store/outvoted-value-stays-cached

**Showed.** A replica answered with a wrong value of a trimmed batch. Two others outvoted it, and it fetched the right one. The gateway went on giving the wrong answer from its cache.

**Cause.** A refutation discarded only that worker's own rollups and dictionaries. Its memos, summaries that it had shipped to other replicas, and the gateways' results, partials, small sides and key directories all go by the ledger, which heard nothing.

**Fix.** A worker that finds wrong rows or totals, or a dispute, has the ledger record a *correction* (`ingest/src/steward/correction.rs`). That is a loss of no batches, so it voids all that a loss does, and no answer or backup names it. A key directory belongs to one number of corrections, on disk too. The worker fetches nothing for that shard until the ledger has the correction, so a crash cannot leave the rows mended and the caches not.

An independent check read each use of a table's losses. Only a backup that a correction had overtaken called it a loss, which [is mended](../tools/backup-calls-a-correction-a-loss.md).

**Test.** `erasure::a_value_that_is_found_wrong_later_leaves_every_cache` in the node's `queries`.

**Cost.** Each correction stays in its table's list of losses. After one, all replicas of the shard compute their summaries again, each gateway takes a new census of the table, and a backup that is under way goes on with a newer snapshot. The former directories stay on a gateway's disk until the table's next erasure or its drop. The shard's repair waits while the ledger is out of reach. There is a new message, and their version is 8. No stored format has changed.
