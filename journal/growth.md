# Adding workers without losing locality

**The problem.** New partitions get their share by taking over producers. The old rows stay, so after a doubling 45% of the meters lay in two partitions, and the key directory knew no time.
Queries moved 18 times the bytes, even over windows in which every meter was in one place, until the old rows expired.

## Moving whole partitions

If a cluster has more partitions than it needs, growth moves some whole, and no producer changes its partition. That takes no new code to try: found twelve nodes, retire six, load, and add six.
One run each, before there were recent directories, with 9.6 million rows, 100 batches and 30 dashboards a second, and queries over a window that spans the growth:

| from six workers to twelve | two partitions, then four | four all along |
| --- | --- | --- |
| all bytes before, MB/s | 0.12 | 0.13 |
| cores before | 0.61 | 0.72 |
| all bytes in the minute of growth, MB/s | 0.18 | 0.99 |
| the fullest partition, in means | 2.05 | 1.10 |
| ad hoc stats, KB before and after | 1.6, 18.8 | 1.5, 2.4 |
| the top meters | 0.7, 56 | 1.4, 1.8 |
| stats by feeder | 91, 1,568 | 93, 20 |

**For one doubling it is clearly the better,** and cheaper in the steady state than we had guessed. It is not the default, for three reasons.

- It lasts only as long as the spare partitions. A pilot of three nodes that becomes 600 would need 200 from its first day, and every query and tick pays for each. After the last spare one, producers must move after all.
- It copies half of all history, three times over. By arithmetic that is 130 TB for a national fleet, to even out disks that retention evens out by itself.
- Producers also move when traffic changes, and meters roam. Those need the other design in any case.

Splitting a stored partition would avoid the first. But a batch's record names its shard for good, and manifests, digests, claims and the lists of superseded rows all go by shard.

## Handing meters over from a time

So history stays, and the directory learns about time.

| option | |
| --- | --- |
| The first and last time of each key in each partition. | The last time changes with every batch, so it must be told again or proven at each query. Argued, not built. |
| Ignoring the batches before some snapshot. | A late row of an old time is harmless, but one early row of a new time spoils it. Argued, not built. |
| **A second directory, of only the rows since one time.** | It is the same proof over fewer rows, so late rows, expiry and erasure need nothing new. |

A gateway makes such a [recent directory](../crates/query/src/gateway/directory/recent.rs) when more than one value in 32 strays and a query has a window. Its time is the start of that window.
If it has as many strays, it is given up, usually on a sample. A sliding window is tried again each quarter of an hour.
A worker keeps only a bitmap for it, over the dictionary that it has. For a keyed table's series key the ledger's claims tell it, and no worker is asked.

[`growth-keeps-locality.py`](../tests/promises/benchmarks/growth-keeps-locality.py) has 200,000 meters, and doubles six workers. One run each, in bytes, for a window that begins after the growth:

| | before the growth | after, on 7237ef64 | after, now | keyed, now |
| --- | --- | --- | --- | --- |
| the top meters | 680 | 293,655 | 2,075 | 2,039 |
| stats by feeder | 39,577 | 1,081,633 | 57,550 | 57,466 |
| distinct meters | 107 | 128,238 | 342 | 342 |
| all three, as a multiple | | 37 | **1.5** | **1.5** |

The two small queries take 3.1 and 3.2 times the bytes, and we had hoped for under 3 for each. The gateway holds one partition itself, so it now calls three others where it called one.
The first query after the growth also fills the directory: 339 KB without a key, and nothing with one.

## What is left

- A window that spans the growth costs as before: 2.4 MB for stats by feeder.
- Old disks stay fuller until their rows expire.
- The districts that growth splits stay split, as they are too few to be worth a recent directory.
- Recent directories are not stored. A restart of a gateway or a worker lists the keys again.

## Traps

- Replicas must filter by the row, not by the batch. One that saw a key in an older row would take it for listed, though another had left it out.
- A cached window is extended by rows from before its start, so the directory must reach back to those.
- A key's earlier owner gets later times back when another vacates it. So a key with two recent owners is listed with all that it ever had.
