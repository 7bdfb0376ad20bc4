# Rewriting a table batch by batch

## Problem

An `ALTER TABLE` that fills a column was an `UPDATE` of all rows. Every earlier batch was then fetched empty, against P8 and P40.
With a key it could not be retracted either, since only the rows that counted had got the new values.

## Options

| option | verdict |
| --- | --- |
| Apply the default or the cast on reading | It touches scans, rollups, compaction, erasure and backups, and `USING` would still need a rewrite. |
| Have a fetch follow the [notes of updates](retracting-updated-batches.md) | A query gives rows in the order of their values, so the batch's order is gone. It has no superseded rows. |
| Fill the rows that a retraction brings back | The expression would have to be kept for ever, and a retraction could fail on it. |
| Fetch each batch, and save it again under an identity that follows from its own | Chosen. No format changes, backups have the link, and it is found by a lookup. |

## How it works

- The *successor* of `p/12` is `sql-rewrite.5~p/12`, where 5 is the position of the last filled column. Clients cannot save such an identity.
- The update's own query runs on the fetched rows, 1 or 2 MiB at a time, so there is one way to compute a fill.
- With a key, successors have the superseded rows too and are staged in their batches' order. The old batches stay, all superseded, for looks back.
- The old batches have NULL in the filled column, so a later constraint's flaw among superseded rows bars retractions only if the successors have it too.
- A listing shows a successor under the first identity and hides the older batches, so whoever fetches all that is listed counts each row once.
- A retraction takes the batch and all its successors. From version 11 on the gateway judges that, and the ledger checks only that no rewrite has come since.
- An `UPDATE` without a key also goes batch by batch, if it changes over 4 MiB and a quarter of the rows that it would fetch.
  It must have no subquery. At first one in `SET` was overlooked, and read only the rows in hand. No release had that.

## Numbers

Seconds of CPU on one node of a busy machine, in the tests' build. The release before took 7.3 and 12.2 for the first two, in a release build, and traced only the first 32 MiB.

| statement | rows in batches | searching for each chunk | batch by batch |
| --- | --- | --- | --- |
| `ADD COLUMN … DEFAULT` | 5.8 million in 365 | not run | 17.8 |
| `UPDATE` of all | the same | 41.0 | 21.3 |
| `ADD COLUMN … DEFAULT` | 48,000 in 16,000 | not run | 19.7 |

It was a wrong guess that the bounds on a search could simply be dropped: that gave the 41 s. A search among 8,000 batches of one commit also took 25 s, since each listed all the others, which is mended.

An independent check measured a listing of 8,000 rewritten batches at 12 s, against 0.014 s before. Each line took a lookup at the workers, and now the neighbours of each find are read with it.
It also saw the first query after the rewrite of 5,000 keys with 1,000 versions each wait 9 to 26 s, against 0.7 s, since every version is ranked again.

## What is left

The fill is an `UPDATE` as before, with an empty fetch or a 409, in these cases:

- before `finalize`, and in a keyed table that still has batches from before such a fill;
- beyond 16,384 batches, since one commit names them all: known/many-batches-are-mixed shows that;
- if a batch would double and pass 16 MiB, or a loss has split it;
- if a superseded row cannot take the new type or breaks a `CHECK`. That row must never count again.
