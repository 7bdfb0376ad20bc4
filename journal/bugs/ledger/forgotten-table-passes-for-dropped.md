# ledger/forgotten-table-passes-for-dropped

What was left of the fourth fix of [only-witness-loses-its-file](only-witness-loses-its-file.md).

**Showed.** The ledger had forgotten a table unnoticed. It had given that id to another table, had purged that, and its catalog had changed at a later snapshot than the forgotten table's last batch.
The only worker that knew of the table returned without its `witness`. It was fed, and deleted the table's rows.

**Cause.** The ledger keeps nothing of what it has purged. The worker showed just what a sound one shows that was away during a `DROP … PURGE`.

**Options.**

- Quarantine every such shard. That keeps purged rows on sound workers after a power loss.
- Keep the fingerprints of purged tables in the ledger, for ever.
- Write the position of a table's creation into each of its shards' folders. That costs two syncs a shard, a change to the store's format and a step in the migration. And one position says as much, since a history that has a worker's newest table has all its earlier ones.

**Fix.** One file, `shards/lineage`, has the cluster's id and a log position from after the newest table's creation. It is synced before the worker acts on a catalog with a new table, and at a start it counts as seen.
So the worker testifies, the ledger stops, and after `accept-loss` the rows go into quarantine, with the file. An older folder gets it with its first page of the feed; nothing on its disk could give it sooner.

**Cost.** Two syncs on each worker for each `CREATE TABLE`, during which its feed waits. A disk that refuses the write does not stop the feed, or it could never be freed, and is tried again each second.

**Test.** The case of this name, and `lineage` in the ledger's suite `cluster`. The former expected failure made up a shard's tail on a ledger that had forgotten nothing, so no fix could pass it. In its place the ledger really goes back, and a sound worker is checked beside it.
The tests of a lost `witness` now take the new file away too, or they would no longer reach the comparison of tails.

**On the way.** Reading the file at every start, also before a node has a cluster, made `express_reads_skip_the_tick…` count 106 ticks where it allows 99. We first suspected new messages; it was the same without them.
Over seeds 0 to 15 the count ranged from 58 to 106, with a median of 82, so that test depends on the phase in which the nodes start. A node without a cluster has no use for the file, and does not read it.
