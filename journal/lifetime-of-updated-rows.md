# When an updated row expires

## Problem

Without a key, a row lives as long as its batch, and an `UPDATE` or a rewriting `ALTER TABLE` moves it to a new batch.
Rows without a time were lost with their new neighbours, old rows were refused or outlasted the retention. To keep a
row's lifetime, the gateway must learn when its old batch ends, and a query cannot tell which batch a row is from.

## Options

| option | verdict |
| --- | --- |
| Go by each row's own time | Wrong for every row that is older than its batch's newest, and for NULLs. |
| List the batches and fetch those that cross a step | Needs no new message, but one updated row may fetch most of a table to the gateway. |
| A hidden column with the batch's last time | One query, but tiles mix batches, so every scan would have to carry it. |
| Ask which rows outlast a watermark, and bisect | Chosen. The store can already split a read at a watermark, for the folds of views. |

A chunk of rows first asks about the step after its latest row, since most batches are shorter than a step. So a plain
correction takes at most one more query, and none in the newest step. Equal rows from different batches are told apart
by counting, longest lifetime first.

The new batch is widened to the *end* of the step, so that no later change of the retention can take it early. The
ledger is told a time and not a bucket, since buckets are counted anew when the retention shrinks. A backup keeps that
time, as it does for a batch whose newest row was erased.

A row whose time is changed goes by its new time. That is how a row from a bad clock is brought back.

## Cost

- `Wording::Outlasting` needs version 11. Before that, rows without a time never expire once updated, and others go by their new batch.
- A transaction's 4,096 batches now hold rows of one step each. Rewriting some ten years of daily steps at once gets a 413.
- Equal rows of different lifetimes that fall into different chunks of 8 MiB may all get the longer one.
- A table without a retention has no steps, so only its rows from batches without times are kept apart.
