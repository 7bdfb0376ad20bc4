# Summaries on disk

**The problem.** Rollups, key dictionaries and key directories lived only in memory. After one day of the deep scale, killing all nodes cost 358 CPU-seconds and 17 to 25 s without an answer, and that grew with every day kept.
Each step of the retention floor made a dictionary read all its rows again, no key was ever forgotten, and a gateway that returned fetched every key.

## What is stored

| option | verdict |
| --- | --- |
| Each segment holds the states of its own rows. | Expiry and repair come free. But 5% of batches are up to 48 hours late, so an hour's segment touches 48 hours of cells, and a month's query merges 40,000 cells where 1,680 exist. A new view would mean writing every segment again. Not built. |
| One file for the whole rollup. | Every checkpoint writes 35 days, and all of it stays in memory. Not built. |
| Pages of one day each. | Right for the benchmark. Ten years of a small daily view are 3,650 tiny files, and one batch with scattered times is a file for each row. Not built. |
| **Pages over ranges of time, halved when they pass 2 MiB in memory.** | Chosen. Their width follows the view's density: about 18 hours at the deep scale, and one page for a small view. |

Each page has the snapshot that it runs through, and a query scans what a page lacks. That one rule replaced shedding, and covers a new view, a restart, a lost file and a look back: a page that has not changed since an old snapshot serves it too.
A removal fits the same rule. It must invalidate the pages that its times touch, and drop and read again those slots of a dictionary's presence; nothing else is summarised again.

## Which files belong together

Distinct values are stored as bitmaps of a dictionary's numbers, and two lives of one node number new values differently. A page from one beside the dictionary of the other would give a wrong count with every checksum right.

| option | verdict |
| --- | --- |
| Each page carries its own values. | No file depends on another. But each checkpoint writes 630 KB more for each page, and each load renumbers every bitmap. Not built. |
| Each page names a prefix of the dictionary by its hash. | Forgetting a key changes every prefix. And a missing page looks like a day without rows. Not built. |
| **One manifest for each shard, which names blobs by the hash of their contents.** | Chosen. Any mixture of files is some checkpoint with blobs missing, and any replica's files serve any other. |

The price is that a lost manifest or dictionary costs the whole view on that replica, where a lost page costs its own times.

A checkpoint is written when the rows since the last are four times the bytes of memory that it must encode, and at least a million; or after 30 s without rows. So what a restart folds again and what checkpoints write are both bounded, by one ratio.

## Forgetting keys without a rescan

A worker may tell a directory "nothing new" only if each key has a batch that is both old enough and not expired ([why](retention.md#what-the-simulation-found)). A first and a last time for each key cannot say that once the first batch has gone.
So there is a bitmap of keys for each step of the floor, in at most 32 parts by snapshot of arrival. Keys that were numbered together are runs: at the deep scale the whole of it is 118 B. A step of the floor drops one bitmap, and reads only the batches that straddle it.
Numbers are never used again, so forgetting a key rewrites no page.

A gateway's directory still only adds, since workers know their lists of strays by length. Each census now says how many keys the partition holds, and when an eighth of the directory has expired a new one is filled beside it.

## Measured

One run each, on a machine with three to five times more runnable threads than cores, so times are upper bounds. All answers were checked.

RESULTS

## Wrong guesses

GUESSES

## Not done

- The scrubber's first round reads every segment, since a worker is not called whole before. Queries do not wait for it, but the CPU until quiet grows with the disk: about a second for each GB.
- The scrubber does not read summaries. A dictionary that rots is found at the next start, and the view is then backfilled.
- A view with no bucket of the time column, or one that has seen a row without a time, is still rebuilt at each step of the floor. A dictionary likewise reads everything again if its table has rows without a time.
- One bucket larger than `rollups_budget_bytes` cannot be split, and its view is answered from rows.
- There are no coarser summaries by the day. A month's query merges its hourly cells.
- A checkpoint holds a hash of each view's plan. A release that encodes the plan otherwise backfills the view once.
