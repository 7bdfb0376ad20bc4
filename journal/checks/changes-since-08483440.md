# Check of the changes since `08483440`

A model that wrote none of the code read the changes from `08483440` to `61b69033`, and tried them on running processes. It used release builds of `41545b95` and `5d674168`, and a build for tests of `063fa374` with the fix below. What came after `063fa374` was only read.

Not read: the controller's choice of full partitions, the replacement of an owner's replicas, the thread for consensus, the places for queries, rollups in strides, the last coding of deltas, the placement of joins, and the benchmark. Full disks were not tried, and neither were flipped bits in segments.

## The find

One `UPDATE` of a batch of 150,000 rows left its table without answers for 20 s, and a second for 150 s. [It is mended](../bugs/keys/updates-of-a-large-batch-stall-reads.md), by the checker, so nobody else has checked that fix. No wrong answer, lost row or leak was found.

## What was tried

The scripts were made for this check, and are not kept. None of them was tried on a planted error.

| what | how | outcome |
| --- | --- | --- |
| Owners | Eight producers send to their homes, while meters move, fall silent, expire, are erased and come back. Beside that come kills, empty disks, growth, changes of retention and restores. | Five runs, two of them through an upgrade with steps back, agree with a model. |
| `keys.py` | The same steps, but each batch goes to a worker. | 6,582 answers agree, in three shapes. |
| The directory's runs | 550,000 keys, through an upgrade, a step back, erasures, and damaged and cut files. | Every count is right. |
| Corrections and cached partials | 32 queries against DuckDB, on up to 1.6 million rows: new strays, lost extremes, repeated keys, irregular times, text keys, retractions, erasure and `as_of`. One run has two releases, and is finalized half way. | Six whole runs agree. Two more were stopped early, and agreed until then. |
| Expiry | Cached pairs and a view against `cache: false`, and a lasting view against a model, under kills. | 551 answers agree, and so does the lasting view. |
| Bound statements | Zones, search paths, temporary tables, transactions that create one name, four kinds of token, `as_of` before a new type, defaults and `statement_timestamp()`. | No plan serves where it should not. |
| Redone keys | Updates and merges of 150,000 rows beside corrections, small updates, deletions and retractions, replayed in the order of their snapshots. | Three runs agree in rows, counts and `RETURNING`. A fourth ended in the 503 of the find. |
| Joins | 18 joins of up to 2.6 million readings against DuckDB, with 6,000 matches for one row, erasures, and kills during a query. | 112 answers agree, and 18 are a 413. |
| Other shapes of corrections | Six feeds, beside `f42ef69f`: latest states, two long series, irregular times, texts, too many meters for the table of series, and collectors that swap all meters. | The CPU differs by at most a third. |

## Leads

1. `keys.py` sends every batch to a gateway, so the best guard of keys never uses a worker's proof by rows.
2. Under version 11, a worker of `bb7305f1` may miss a doubt. An old gateway lists only ceded keys, and a new one lists the changes after the worker's last cession. If a hand-over falls between a doubt and its fence, and the worker changes gateways then, neither names the doubted key. Its next row could reach a shard that is vacating it. This comes from reading.
3. With 256 MiB, a join after `lag` to 2.3 million periods was answered at first, and was a 413 after small changes and other joins. The cause was not traced. Its share may lie at the limit.
4. A `FULL JOIN` by a range, a `LEFT JOIN` from the periods to the readings, and one with two sides that both have several matches were a 413 at that size.
5. Each `UPDATE` of all rows costs more than the last: 0.7 s of CPU at first and 2.2 s the ninth time, in the build for tests. Beside corrections and retractions one took up to 23 s.
6. Guides, kept copies and the table of series may hold erased values in memory until they are evicted. No query reads them, and the only new files, the directory's runs, have fingerprints alone.

## Tests of the shortcuts

This comes from reading the tests and the journal.

| shortcut | compared with the plain way | a planted error is recorded |
| --- | --- | --- |
| A worker's proof | yes | yes |
| Point reads, guides and the table of series | yes | yes, six |
| Losers and patches | yes | yes, three |
| Redone keys | yes | yes, four |
| Records and statuses in memory | yes | no |
| The directory's runs, and the index of recent changes | yes | no |
| Opened groups | yes | no |
| Bound statements | yes | no |
| Pairs and the search of ranges | yes | no |
| Frames and deltas | by round trips | no |

Two older tests have become weaker, each for a reason.
`save_across_a_loss` now accepts that a worker which was cut off for over four seconds refuses the batch, and sends it again.
`an_insert_takes_no_rows_of_other_types_than_it_was_checked_for` has gone with the check that it tested, since a statement's parts now share one catalog.
