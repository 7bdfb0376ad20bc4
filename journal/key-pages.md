# Which partition has a key, in four bytes

## The problem

Two things said which partition has a key, and neither could take a national fleet.

| | a key took | what else was wrong |
| --- | --- | --- |
| a gateway's [key directory](locality.md) | 17 B of memory, in no budget, if the id had over 32 bits | It gave up at 128 million. By calculation, 1% of 40 million hashed ids were false strays, and 6% of 250 million. |
| the ledger's [claims](claims.md) | 11 B of disk | A new key took 46 µs on three nodes, since each replica read and rewrote a page for it. |

A keyed table had both, once a meter had been handed over.

## The floor

A sorted set of n fingerprints of b bits takes about b − log2(n) + 1.5 bits each, and a partition log2(p). With 48 bits, 40 million keys and 200 partitions that is 4.0 B. With 250 million and 333 it is 3.8.

| option | verdict |
| --- | --- |
| 32-bit fingerprints | 2 B a key, but the false strays above, which every query's listing carries. |
| 64 bits | 6 B a key. |
| A perfect hash, or a retrieval filter | Under 2 B, but it cannot tell a new key from a known one, which is the whole question. Not built. |
| **48 bits, as gaps in pages** | Chosen. A number of up to 14 digits stands for itself, so it makes no false stray at all. Among 250 million texts about 110 pairs collide. |

Both now use [one form of page](../crates/codec/src/key_page.rs). They are kept differently, since a claim is replicated state and a directory is a cache.

## Directories: sorted runs

A census comes in replies of 131,072 values, and each becomes a run. Runs of like size are merged, and a far larger one is only searched. Memory has each page's first key, and the strays.

A keyed table needs no census of its series key. Its strays are the keys that have been handed over, which the gateway's own ledger has.

A worker whose dictionary outgrows its budget falls back to 32 bits for that column. That costs false strays, and never a wrong answer.

## Claims: a journal, and then pages

[Claims](claims.md) had turned a journal down, since a look-up would read two places. That was the wrong call: fingerprints are spread evenly, so no two keys of a batch share a page,
and no size of page makes a rewrite for each key cheap. The journal is a hash table in memory, so a look-up still reads once. It is folded into the pages when it has an eighth of their keys.

Pages now split as the table grows. With 2^20 fixed ones, a table of three million keys paid a record's overhead for every third key.
A claim also says whether its sender found the key new, which spares the other replicas the read.

## Figures

| | before | after |
| --- | --- | --- |
| a gateway's own memory, with four directories of 5.4 million long ids | 476 MiB | 21 MiB |
| a key in a run, in a test | 17 B | 4.2 to 4.4 B |
| a claim | 11 B at three million | under 5.3 B at 70,000, in a test; 4 B at 25 million by calculation |
