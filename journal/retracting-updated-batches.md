# Retracting a batch after an update

## Problem

Without a key, an `UPDATE` or a rewriting `ALTER TABLE` removes a row and adds another in a new batch. A later retraction
or replacement of the old batch was confirmed and left the updated row, or was refused after an `ALTER`. Neither a query
nor the ledger knew which batch a row came from.

## Options

| option | verdict |
| --- | --- |
| Refuse every earlier batch | One `UPDATE` would end retractions for the whole table. |
| Note the times of each update, and refuse a batch that they meet and that has lost rows | Built first. It refused what the documents promise, also for batches that had only met a `DELETE`: 19 retractions in one history. |
| Narrow that to the batches that an update has really touched | The history check retracts those too. |
| A hidden column with each row's batch | It has no bound on batches. But the first `UPDATE` would alter the table under all open transactions, and a retraction would be a `DELETE`, of which only 1,024 may await erasure. |
| A list in the ledger from old batches to new ones | It has no bound, and no backup has it. |
| Give the rows of each old batch a new batch, whose identity names the old | Chosen. No format changes, manifests and backups have the note, and a retraction is still only tombstones. |

## How it works

- **Tracing.** The update sends the hashes of its old rows to their partitions, which reply with the batches that hold
  them. Equal rows are told apart by counting. A small update stops at the first replies that account for all its rows,
  so it waits for no partition that its query did not need. The reply also gives each row its exact lifetime.
- **Naming.** The rows of `p/12` go to `sql-n0-5f3a….0~p/12`, also when they are updated again. A hash of the origin in
  the seq would have spared the ledger new producers, but a clash would have removed another batch's rows.
- **Retracting.** The ledger keeps up to 512 spans of the snapshots and times of updates. The gateway lists the batches
  of those that meet the old batch, first without a lock and then the rest under one, and sends all tombstones in one
  command. The ledger takes it only if no update has met any of them since. A restore keeps no spans, so for a
  restored batch that had lost rows the whole table is listed.

## Cost

An `UPDATE` without a key takes one more round trip and scan, and makes a batch for each batch that it touches. One of all
rows is no longer recorded as a truncation, which had confirmed every later retraction without effect, so its erasure
takes longer. It all needs version 11.

## What is left

- Rows beyond 16,384 batches of a statement stay *untraced* and share batches, since one commit names them all. So do they if
  one search finds over a million pairs of a row and a batch. A batch whose times such a statement has met is refused with a 409 if
  it has lost rows. Bounds on rows and bytes went when large statements began to go [batch by batch](rewriting-batch-by-batch.md).
- Updates from before version 11 have left no note, so a batch that they may have touched [is refused](bugs/known/earlier-update-outlives-a-retraction.md).
- A batch whose rows were updated very many times needs as many tombstones in its one command.
