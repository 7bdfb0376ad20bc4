# All versions of a key meet in one partition

*Workers now [know their own keys](own-keys.md), and that entry has today's hand-over.*

**The problem.** A shard decides by itself which of a key's rows counts. That is right only if it has them all, and until now a batch could go anywhere: to its producer's home, or to any partition while that was away.
A hash of the key would bring them together, but every batch would then lie in every partition. Deltas, `cluster_by` and finishing per-meter queries on the spot all rest on a collector's rows staying together.

So a [directory](../crates/ledger/src/storage/directory/mod.rs) in the ledger says which partition *owns* each series (the key less its time), from which time. [Parts](parts.md) says what becomes of a batch with several owners.

## Claiming

| option | |
| --- | --- |
| The commit carries the claims, and is refused if one is taken. | The first plan. The loser of a race has copied its rows to the wrong place, and the batches of one transaction can refuse each other. |
| **A claim is a command of its own, before the rows are copied.** | One more tick for a batch with a new key. The reply names the owners, so it is also how a worker looks keys up. |

A claim without rows is harmless, so nothing has to be undone when the batch then fails.

## Knowing that a batch is at home

A worker has no ledger, and the usual batch must cost no message. A worker [remembers](../crates/ingest/src/intake/route.rs) owners at 9 bytes a key, and does not find out whether that is still true. The ledger does.
Each shard counts its *cessions*, which are the times it gave keys up. A commit names the last one that its sender knew, and the ledger refuses it if there has been another.
The sender then fetches the keys that were ceded (the last 64 cessions are listed), and commits the same copies again if its split is unchanged. The check is one comparison, and reads no key.

## The directory

This was its first form, which [packed pages](key-pages.md) have replaced.

It has 2^20 fixed pages for each table, by the fingerprint's high bits, in the index that the ledger already keeps on disk. A page needs only the low 28 bits and an owner. There is no cap, and the cache of that index is the budget.
By calculation a key takes 6 to 7 bytes of a page, about 8 in all at five million keys, and a page has 1.5 KB at 250 million.

- A table in the ledger's state, flushed now and then, would have put every recent key in each snapshot of it.
- One record for each new key, folded into pages later, makes a lookup read two places and needs a task that folds.
- The index may be ahead of the state after a crash, and a replayed claim must get its first reply. So recent changes in a page carry their snapshot.

**A key without a time** would cost a claim for each row. Such a table claims 1,024 slots of the hash instead, over at most 16 partitions, so a batch has at most 16 parts. With `placement = 'scattered'` it uses all.

## Hand-over

A meter that has moved would give each batch of its new collector a second part for ever. After three batches in a row with rising times, the new home asks for it. Corrections do not rise, so they move nothing.
A key that moves again must stay for twice as long each time, from a minute.

Our design had the old owner fence the key and its replicas report its newest row, in three steps. **One entry is enough**, because the ledger knows the shard's newest time already: the key is handed over from just after it.
One meter with a wrong clock would push that time years ahead for all. So rows more than ten minutes ahead of the ledger's clock are *reserved* key by key, and left out of the shard's newest time.

## Releasing

A fingerprint is personal data, and dead keys must not pile up. After an erasure or an expiry the shard's workers [search](../crates/ingest/src/replica/absent_keys.rs) for claimed keys without rows. The ledger fences those, they search again, and the ledger vacates what is still absent.
An erasure is not done until the directory's files and the log are rewritten. A search reads the whole directory for each shard, which will not do for hundreds of millions of keys.

## The model

[It](../crates/ledger/src/rules/claims/model/mod.rs) runs the real rules under stateright, with stale senders, late commits, wrong clocks and releases: 2,023,859 states, and in none does a row lie outside its owner. Each of four rules was taken out once, and each time it found a violation.
It also found a bug. A hand-over dropped the key's reservation, and vacating the new owner then left the reserved row without one.

## What it costs

`bench --nodes 12 --history-hours 26 --phases everything`, with the variants side by side on a busy machine, and a new seed for each run. Every answer was recomputed, and none was wrong.

| as a multiple of `plain` | each run | aim |
| --- | --- | --- |
| `keyed`, bytes | 1.03, 0.94, 1.03, 1.06, 1.00 | 1.1 |
| `keyed`, CPU | 1.04, 1.08, 1.09, 1.09, 1.04 | 1.1 |
| `corrected`, bytes, after a warm-up of 85 s | 1.36, 1.31, 1.26 | 1.5 |
| the same after 5 s, before any hand-over | **1.84, 1.82, 1.60** | |
| `corrected`, CPU, after 85 s | 1.59, 1.59, 1.60 | |

The history's batches are too few to move a meter, so the hand-overs come with the third live batch, after a minute. The two rows are thus nearly what hand-over gains, though the caches are warmer too. It cuts the feed and the ledger's bytes by a third.
`roaming` without a key took 1.22 in one run, nearly all of it in queries.

**With more partitions `corrected` misses its aim.** On 24 nodes with a quarter of the small scale's load it took 2.6 times the bytes after 85 s, in one run. Queries took 94 KB/s against 5, and all other payload 33 against 23.
At the small scale itself, before any hand-over, it took [4.6 times](subtraction.md), and `keyed` 1.03 times the bytes but about 1.15 times the CPU.

**Many new keys are slow.** Three million went through one gateway of three nodes, in batches of 10,000.

| | CPU of all nodes for a row |
| --- | --- |
| without a key | 0.7 µs |
| a new key | 46 µs |
| the same keys again, far more than the node's cache of owners holds | 15 µs |

A quarter to a third of that was the store's search for earlier versions. Most of the rest is one read of the index for each key, on each of the ledger's replicas, since two keys of a batch seldom share a page.
The index then had about 11 bytes a key, against 4 to 8 that we wanted: a page has only three keys at this size, and recent ones carry their snapshot. Nothing larger has been run.
Two things should come next. A gateway could look known keys up in its own replica, and not through the log. And fewer pages for small tables would make one read serve many keys.

## Left as it is

- Slots never move, so a table without a time in its key does not use partitions that are added later, once all its slots are claimed.
- A producer with several homes, as a Kafka partition has, asks for no hand-over. Its keys stay where they were first claimed.
- A key such as `(event_id, ts)` has a new series in each row, and so a claim for each until it expires.
