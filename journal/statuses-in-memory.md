# Shards' statuses in memory

## The problem

Each step of a query asked the ledger for its table's shards, and got a copy of all their statuses. For each shard that had changed since the query's snapshot, that searched the index backwards. One beat of the national load changes about 230 of 333 shards, so a query that was one beat late paid 230 searches on a thread for sockets, and so became later.
Whether a cached result still holds took another search for each changed shard, again for each query that waited for one refresh.

The floor for a lookup is one search among the sorted statuses, under a microsecond. What must grow with the partitions is one list for each entry of the log: about 333 copies of a status, 10 to 30 times a second, or a thousandth of a core.

## Options

| option | verdict |
| --- | --- |
| A ring of each recent snapshot's whole statuses | Not built. Each entry replaces the histogram and the TTL buckets of every shard that it touches, so 256 snapshots would keep about 45 MB of old histograms alive. Every rule that expires, erases or gives up would have to empty it. |
| Keep a snapshot's list until a rule changes it | Written on paper, and rejected. A status has the shard's *newest* zone map, and a refresh relies on a later call never giving a narrower one than an earlier call did (`check_scope`). A kept list of an older snapshot would break that, and could leave a partition with rows unasked. |
| **Keep each shard's last records, and share one list until the next entry** | Chosen. The answer is exactly what the index gives, so no caller has to be reasoned about. |

## What was built

- **Recent records.** Each shard keeps the snapshot, running totals and times of its records of the last 256 snapshots, 48 bytes each. Records never change, and the reader applies the watermarks and seals of its own view, as it does to the index. So an expiry, an erasure or a loss has nothing to empty here. A restart or a transfer begins with none.
- **One list for each view and snapshot,** which all queries share. Every entry of the log drops the lists.
- **A lookup** finds its owners in that list by binary search. Its `rows_covered` is now that of its owners' partitions.
- **A verdict** on whether a footprint has changed in a span is kept until the next entry.
- **A look back** has its counts read on a thread for the disk before it begins. They are kept while the table's definition, its removals and its last retraction stay the same. If one of those changes in the middle of the query, or the query is over 256 snapshots late, the index is read in place, as before.

A random history of commits, expiries, retractions, deletions, erasures, seals and losses compares all of it with the index alone.

## Measurements

`tests/promises/benchmarks/wide-gateway.py` is the wide slice. These are single runs of `f42ef69f`, before this change, on six cores of a busy machine, beside 400 batches a second.

| ms of CPU: at the gateway; in all | 33 partitions | 333 partitions |
| --- | --- | --- |
| a lookup, 600 a second | 0.71; 1.59 | 0.98; 2.10 |
| a dashboard, 300 a second | 1.07; 1.74 | 1.16; 1.95 |
| a look back, 100 a second | 2.99; 5.17 | 9.67; 12.04 |

The change itself has not been measured yet, nor has an error been planted for the random history. On 33 partitions a lookup already took three times its aim of 0.5 ms, so most of that gap lies elsewhere.
A dashboard that must run again still passes over all statuses in memory a few times, for its zone maps and its `rows_covered`.
