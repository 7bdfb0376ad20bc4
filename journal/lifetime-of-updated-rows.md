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

The first version bisected over all steps. That took two queries for each step of each chunk: a year of daily batches
of 16,000 rows ran into the timeout of 30 s, where it had taken 3 s. The ledger knows what the batches of each step
span, so only rows at which two steps overlap are now asked about. Equal rows from different batches are told apart by
counting, longest lifetime first.

The new batch is widened to the last time of its step, so that no later change of the retention can take it early. The
ledger is told a time and not a bucket, since buckets are counted anew when the retention shrinks. It was a wrong guess
that backups kept that time already.

A row whose time is changed goes by its new time. That is how a row from a bad clock is brought back.

## Cost

- `Wording::Outlasting` needs version 11. Before that, rows without a time never expire once updated, and others go by their new batch.
- An update makes a batch for each step, and many more if its rows come in no order of time and outgrow the buffers: that year's
  `UPDATE` made over 4,096 on a node of 1 GiB. So a transaction may have 65,536 such batches.
- Of batches from before version 11 the ledger knows no first time, so each of their steps also takes a query.
- Equal rows of different lifetimes that fall into different chunks of 8 MiB may all get the longer one.
- A table without a retention has steps of a day. Once a transaction would have over 8,192 such batches, the rows of a chunk with over 32 days all get the longest of their lifetimes.
