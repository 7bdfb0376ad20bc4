# Retracting a batch after an update

## Problem

Without a key, an `UPDATE` removes a row and adds another in a new batch. A later retraction or replacement of the old
batch was confirmed, and left the updated row. Neither a query nor the ledger knows which batch a row came from.

## Options

| option | verdict |
| --- | --- |
| Have each new row remember its batch | Retractions would work, but it takes a hidden column in every stored format. |
| Refuse every earlier batch, as after an `ALTER TABLE` | One `UPDATE` would end retractions for the whole table. |
| Have each update find its batches | One more scan for every update, and a list in the ledger that has no bound. |
| Note the times of each update, and count the rows of a batch that they meet | Chosen. A batch that has all its rows has lost none to an update. |

The ledger keeps up to 512 spans of times for a table, and then merges the two that are most alike. That makes more
retractions count, and refuses none by itself. The request names the snapshot of its count, and the ledger takes it only
if no update has met the batch since. So the lock around the count serves only to keep updates from starving it.

## What is left

- A batch that has lost rows to a `DELETE` or to expiry is refused too, if a later `UPDATE` has met its times.
- Updates from before version 11 have left no note, and a backup does not carry the notes.
