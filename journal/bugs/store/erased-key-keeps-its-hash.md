# store/erased-key-keeps-its-hash

**Showed.** A table is clustered by a name, and that name's rows are deleted. Once `system.erasures` said `done`, the 32-bit hash of the name was in 15 files of three nodes, among them checkpoints, the ledger's index, manifests and shards. Among 40 million meter ids, such a hash names one in 99% of cases.

**Cause.** [An earlier fix](erasure-keeps-cluster-key.md) put hashes in the place of values, in records that never change. Producers' homes had a second hash of each value, which nobody had listed.

## Options

| option | verdict |
| --- | --- |
| A salt for each table | Whoever has the folder has the salt. |
| A key for each value, destroyed by the erasure | The same as numbering the values. It prunes exactly as before, but stores must keep the numbers beside their own zone maps to make a lost manifest again, and old records have none. |
| Hashes of a few bits | They hide one meter among millions, but not one customer among fifty, and prune badly. |
| Rewrite records and manifests at each erasure | One meter is in every epoch of its shard. Each would need a new digest through the ledger, in every round. |
| **No record has anything of the values** | Chosen. |

Only the last was built.

## Fix

- Records, tombstones, manifests and the feed have no keys. The type of a hashed value is gone.
- A store takes a batch's keys from its verified rows: in the log at the first scan that asks for certain keys, and in a segment when it is written. A trimmed batch lists those of the rows that remain.
- The ledger's state has each shard's values once, each with the snapshots from its first batch to its last (`rules/keys.rs`). That tells a cached result whether a newer batch may concern it, which the records' hashes did.
- Before an erasure ends, the holders list the values that their older batches still have, and the ledger forgets the others. It takes the union of their lists, since a value that is forgotten by mistake would hide rows. Homes and losses then forget what no shard lists. A producer keeps its partition.
- The migration drops every old hash. It cannot tell which values an earlier erasure had left, so such a table's shards count as having any value until its next erasure.

A shard's zone map used only to grow, and two readers relied on that. A cached result for the erased value passed for current, because its shard no longer seemed to concern it. And the check of `as_of` against expired batches went by the shard's values. Both now ask whether a value may have been forgotten since.

**Cost.** A retraction voids cached results by its partition and times, no longer by its keys. A loss names the values whose spans it overlaps, which may be more than its batches had. While a `DELETE` awaits its erasure, only times can show that it has spared a given-up batch. A shard with over 1,024 values prunes by none. In return a partial answer names its values again after an erasure, where it had `null` for good, and an entry is five bytes shorter for each value.

## The digest stays: P4 and P5 demand it

The ledger keeps each batch's digest until the batch expires. With the remaining rows, that confirms a guess of the erased ones. No design avoids it.

Let a batch have had the rows R, of which some are erased, and let G be a guess of R. Send G under the batch's identity. If G is R, P4 demands `"duplicate": true`, for as long as the table retains the batch. If it is not, P5 demands a 409. So the cluster itself must tell the two apart. It does so from its folders alone, after any restart, and whoever has the folders can run it. A salt or a key changes nothing, since it lies in them too.

Each way out breaks a promise. Calling every replay of a trimmed batch a duplicate confirms rows that were never saved, against P5. Refusing every replay fails a producer's honest retry, against P4. A shorter digest does the first by chance, just as often as it hides a guess.

What the digest confirms is a whole batch: every column of every erased row, and its place among the others. If all but the key is known, that is a search over the keys. It ends when the batch expires or its table is purged.

**Test.** The case `store/erased-key-keeps-its-hash` searches all folders for the value and both hashes, and then replays the batches and sends rivals. `erased_keys` in the node's stories, and the unit tests of `ledger/src/rules/keys.rs`.
