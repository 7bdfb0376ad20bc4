# Shared batches

## Problem

Without a key, an `UPDATE` gives the rows of each old batch [a new batch whose identity names it](retracting-updated-batches.md). One commit names them all, so beyond 16,384 old batches the rows were mixed, and a later retraction was a 409.
That is 16 seconds of the full scale's load. The mixed rows' lifetimes were found by a binary search over queries, in 300 lines.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| A higher bound | At 16,000 batches a statement took 20 s of CPU in the tests' build, and any bound is minutes of the full load. |
| Runs with origins inside a stored batch | It changes segments, digests, tombstones and backups. |
| A hidden column for every updated row | Every retraction after an update would be a deletion, of which 1,024 may await erasure, and stored batches name their origins anyway. |
| A hidden column only beyond the bound | Chosen. Small updates are as they were. |

## How it works

- A statement now traces every row, and halves a search whose reply would be too large. So each row's lifetime is known, and the search by queries is gone. Workers still serve it, for gateways of version 11.
- Beyond the bound, rows share a batch for each step of the retention, and each has its origin as a text in a hidden column. The text ends with the origin's last time, so that a range of texts leaves out an expired batch with the same identity.
- The table gains that column by a commit of its own, and the statement begins again. Only a transaction that keeps its snapshot sees that, as one 40001.
- A retraction that finds a shared batch, and misses rows, carries a predicate on that column. The ledger records the tombstones and the deletion together or not at all. Rows may have been given any time, so it holds only if no update at all has come since the search.

## Numbers

One node, the tests' build, 16,400 batches of two rows, and one run: an `UPDATE` of all took 430 ms of CPU, and the retraction of one batch 10 ms. The release before was not timed beside it.

## What is left

- Such a retraction counts among the 1,024 deletions that may await erasure, and is refused as overloaded beyond them. Its predicate covers all times, and so does the gap that its erasure leaves.
- A given-up batch has no record to carry the predicate. If it may have rows in shared batches, its retraction is [still a 409](bugs/known/given-up-batch-stays-in-shared-ones.md).
- Rows are still traced by their hashes, with one more scan. A row that over 131,072 batches of one shard have, equal in every column, is a 413.

## The marks of `load`

They were to become records of the ledger in the same step, and have not. Existing marks are sealed batches, given-up ones are known only to the identity filter, and the loader of release 0.5 goes on writing them.
So records would stand beside all of today's code, and would put every cut of every file into each checkpoint. No open bug comes from the marks.
