# What can change each cache

A cache is right if everything that can change its value is in its key, or is checked before each use. Two were not: small sides left out rows in
memory, and all of a gateway's caches could move a query past a change of the catalog. This is the list that was gone through afterwards.

The rows of a table can change by a new batch, a removal, a rising floor, a loss and an erasure. A replica that finds wrong rows records a [*correction*](bugs/store/outvoted-value-stays-cached.md), which counts as a loss. A table's meaning can change by DDL. An answer can also
depend on the clock, on the asker's token, on an open transaction and on the partitions that are out of reach. No function is volatile, and a table's id is never used again.

[One function](shard-changes.md) says what a change to the rows means for any of these.

## On a gateway

A statement *may cache* unless it has `cache` off, `as_of` or a pinned snapshot, or its transaction has written. Otherwise it neither reads nor fills
the result cache, cached partials or small sides.

| cache | what can change its value | where that is |
| --- | --- | --- |
| [plans](../crates/query/src/gateway/bound/entry.rs) | the text but for its parameters; the zone; the tables that the token sees; the catalog; the clock | The text or its outline is the key, with zone and scope. The rest of the text and the whole catalog are compared, and so are the plan's readings of the clock. |
| [results](../crates/query/src/gateway/bound/result.rs) | the plan; batches and removals; floors and losses; DDL; partitions left out | A result lives in its plan. It moves to a later snapshot only if [the ledger shows](../crates/query/src/gateway/validity.rs) no change in its footprints, and [no DDL](../crates/query/src/gateway/names.rs) lies between. A partial answer is not kept. |
| [encoded rows](../crates/query/src/gateway/bound/encoding.rs) | the values; the format | The format's name is the key, and values are compared. |
| [partials and rounds](../crates/query/src/gateway/cache/key.rs) | the fragment, with the versions of its sides; its window; the table's columns, floor and losses; partitions left out; batches and removals; strays | All but the last two are the key. Batches and removals are checked as for results. A gathering begins again under other directories, or new strays among its keys. A wider partial serves only a query that holds all its sides. |
| [small sides](../crates/query/src/gateway/joins/sides.rs) | the fragments; the steps after them; rows in memory; the tables; partitions left out; batches and removals | Fragments, steps and partitions are the key. A stage with rows in memory is not kept. The tables are compared, and the rest is checked as for results. |
| [placed joins and filled stages](../crates/sql/src/sandboxed/query.rs) | the plan; the sizes of its inputs; the results of earlier stages | They live in the plan, and both are compared. |
| [key directories](../crates/query/src/gateway/directory/mod.rs) | new keys; an erasure; a correction | Each partition is registered through a snapshot, and its worker says if it has later keys. Keys that have gone only make a value seem a stray. Each round of erasure drops them, and so does a correction. They are [stored](bugs/store/old-folder-keeps-directory-keys.md) only until their table's first erasure. |

## In a sandbox

| cache | what can change its value | where that is |
| --- | --- | --- |
| [catalogs](../crates/sql/src/sandboxed/mod.rs) | anything in one, with a transaction's own rows and a token's scope | The node compares whole catalogs, and numbers each once. |
| [templates](../crates/sql/src/template.rs) | the statement but for its conditions; the catalog; the clock | They live with their catalog. The statement and the readings are compared. |
| [plans](../crates/sql/src/sandboxed/service.rs) | their source | Each source has a number of its own. A plan that is made again must have the same fragments. |
| compiled expressions | the expressions; their input's schema | Both are compared. |

## On a worker

| cache | what can change its value | where that is |
| --- | --- | --- |
| [plans](../crates/query/src/worker/mod.rs) | the gateway's entry; the table | The gateway's life and the entry's number are the key. The table is compared, and is the one that the fragment was decoded by. |
| [memos and margins](../crates/query/src/worker/memo.rs) | the shard; the fragment; the floor; losses; removals; the numbers of a dictionary; batches | Shard and fragment, by positions, are the key. The next four are checked, and later batches are folded in. |
| [rollups](../crates/query/src/worker/rollup/mod.rs) | the view; the names of columns; the floor; losses; removals; the numbers of a dictionary; batches | The view's id is the key, and a rename gives it a new one. Each page has its snapshot, and the table of pages its floor and last removal. A loss begins all of a shard's summaries again. |
| [pages in memory](../crates/query/src/worker/rollup/stored.rs) | their bytes | The view and a hash of those are the key. |
| [key dictionaries](../crates/query/src/worker/dictionary/column.rs) | batches; the floor; an erasure; the retention that cut their slots | The first three are brought up to the reader's before each use. Expiry and erasure allow for slots of any retention. |
| [checkpoints](../crates/query/src/worker/summaries/shard.rs) | the format; losses; the seed of sketches; a view's fragment; the retention | All are in the manifest, and are compared. Blobs are named by their contents. |
| [small sides](../crates/sql/src/lookup/store.rs) | their rows and types | A seeded hash of those is the key. Of a side that is held in part, each lookup checks that its key was fetched. |
| [lists of strays](../crates/query/src/worker/strays.rs) | the directory; the partition; new strays | The gateway's life, the directory's id and the partition are the key. Lists only grow, and each task names the length that it means. |
| [cursors](../crates/query/src/worker/cursors.rs) and [parked groups](../crates/query/src/worker/spilled.rs) | all of their request | Each has a ticket of its own, and a cursor's position is compared. |

The store keeps what it has decoded of files that never change, and for each deletion its compiled predicate, which names columns by position.
It keeps [runs of the log](../crates/store/src/coalesced.rs) as blocks, by their batches' places in it. An erasure or a repair puts a batch in another place.

## When one fails

None of these is needed for an answer. A panic in a rollup, a dictionary or a checkpoint gives that up until a restart, a panic in a refresh empties
its entry, and a step of a rollup that takes too long is cut off. Queries then read rows.
