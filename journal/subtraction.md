# A removal costs what it changes

## The problem

Any removal made every cached result of its table start again. One `DELETE` that matched no row took the dashboards' p99 from 56 to 916 ms, and one
meter a second to 17 s. A `WHERE meter_id = 7` bounds neither time nor district, so every partial dropped all partitions, every rollup refolded all
its hours, and each query scanned those hours itself meanwhile. With primary keys any append may remove a row, so that would have been the normal state.

## What was built

The store gives a *signed delta* for a span: the rows that began to count, and those that ceased to. A `DELETE`, a retraction, a replacement and a newer
version of a key all look the same in it. Rollups, memos and partials merge the first and [subtract](../crates/summary/src/subtraction.rs) the second.

| state | after a subtraction | otherwise |
| --- | --- | --- |
| count, sum, moments, histogram | the same bits as a fresh fold | |
| min, max | unchanged, unless the extreme left and no new row has it | that group is folded again |
| set of keys, sketch | unchanged, if the key has another row in the group | a scan for that key finds out, and then that group is gathered again |
| quantile sample | keeps its bound | gathered again once its slack is spent, or at an erasure |

A gateway has only the merge of all partitions' states. So a worker that cannot subtract from a group calls it *void*, and the gateway gathers just the void
groups again, under a filter made from their keys. It begins from nothing only if the removed rows cannot be read: after a `TRUNCATE`, a loss, an expiry or their erasure.

| choice | taken | left, and why |
| --- | --- | --- |
| mending a group at the gateway | gather the void groups again | To keep each partition's share would multiply the cache's memory by the partitions, and relays could no longer merge. |
| knowing that a group is empty | look for its remaining rows | A hidden `count(*)` costs bytes in every refresh of every table, also of those that never lose a row. |
| distinct keys | look up whether the key has left | A count for each member would turn bitmaps into maps. A correction needs no lookup, since its new row has the key. |
| a memo that must serve an earlier snapshot | a spare memo that stays behind | An undo log would keep removed values, which an erasure must then find. |

These were judged from their costs, and not built.

## Quantiles

A thinned sample cannot give a value back. To ignore removals and charge each to the error is sound, but a state that has crossed the wire has only 0.07% of
slack left. Instead the state keeps a second sample, of the removed rows, and a rank is the difference. Over 40 seeds of 30,000 rows, with a bound of 1%:

| rows are | p99 of the rank error | worst | gathered again after |
| --- | --- | --- | --- |
| deleted | 0.52% | 0.66% | 4.0% of the rows |
| corrected | 0.51% | 0.69% | 9.8% |

The first version rounded the error up at each merge, and was spent after 0.9% and 0.6%. It now keeps the square. A sample may name a removed value until that
is erased, as any estimate may name a near one. The least and the greatest never stay, since an outlier is deleted to be rid of it.

## A deletion travels once

Each `DELETE` used to send all waiting predicates to every worker again. The count that precedes it now says which partitions have rows, the ledger keeps
that list with the predicate, and the feed sends a worker only the new ones that concern it. A `DELETE` of no row records nothing, unless the table has
losses, whose batches may be sent again. An `UPDATE` of a table without a key still names all partitions.

## Memos

Two gateways used to spoil each other's memo: the second found it taken, or ahead, and scanned. Requests for one memo now take turns.
A wrong step was to let a first fold start from any memo. One that another gateway had left long ago was slower than the rollup, so a memo is now used only if it is not too old.

## Ownership as proof

The ledger lets a series key have rows in one partition only, until it is handed over. So a table that has never had a hand-over gets a directory without
values: no refresh, no disk, no memory. The first hand-over replaces it by an ordinary one. To list the handed-over keys as strays would keep the
gain, but the ledger knows them by a salted fingerprint, and a directory by another.

## A bug on the way

A worker proves that it is under the asker's watermark by counting the same batches. The rows of a keyed table expire before their batches do, so the
counts could agree while the rows did not. A request about a keyed table now carries the watermark.

