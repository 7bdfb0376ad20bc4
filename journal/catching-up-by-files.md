# Catching up by files

## The problem

A replica that was behind the log got the leader's whole index as records, a megabyte at a time. With 30 ms between sites that is 30 MB a second. It then compacted them and rebuilt its key directory's runs, while look-ups waited.
The log itself is in memory, and was kept as large as the index, so a voter had 740 MB while keys were loaded.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Keep an hour of the log on disk | The national fleet's hour is 20 million batches, or 15 minutes of applying. |
| More pages in flight | The leader still reads all records, they still cross sites, and the runs are still rebuilt. |
| A near replica sends under the leader's vote | Each check of votes and incarnations would have a third party. |
| **The receiver borrows a near replica's files, and the leader approves them** | Chosen. Only the leader's message installs anything, under the old checks. The leader first finds the checkpoint's entry and timeline in its own history. |

The receiver works only while the leader asks, so it needs no task that could be left behind. A loan ends when its lender purges erased keys. After any failure, and beside version 11, the records go as before.
The log is trimmed to 1/64 of `memory_bytes` whenever it has grown by half. During a transfer it [may take 1/32](bugs/ledger/slow-follower-pins-the-log.md).

The tests freeze the near replica, and flip a bit in each long chunk. With the check of the fetched files planted out, the second failed. No test has a lender with a history that was given up.

## Figures

`gateway-catches-up.py` loads 20 million keys into six nodes while one is down. `becfa041` and `d69fee6e` ran side by side on three cores each, with no delay between sites.

| | before | after |
| --- | --- | --- |
| from its start to its first lookup, s | 8.2, 8.6, 8.0 | 1.6, 1.3, and one run without a result |
| fetching and checking the files | | 177 MiB in 0.52 s; 196 in 0.55 |
| most memory of a node while loading, MiB | 327, 329, 328 | 221, 227 |

That third run was cut off after 215 s, and it is not known in which step. Loading alone probably takes 130 s or more on three cores. Eight later runs with 6 million keys took 38 to 45 s in all, and answered after 0.6 to 1.7 s.

**By arithmetic,** the national fleet's index has 29 GB after 28 months, and its runs one. With the spare copy that is 59 GB of disk, and 58 more are reserved. A transfer needs as much again until it switches.
At the measured 350 MiB a second, which had the page cache's help, it takes 80 s. A link of 1 Gbit/s, or the leader at 30 ms, makes that four minutes. It was sixteen. The whole index travels, however short the absence.

**A replica with an empty disk** at first [took the records](bugs/ledger/empty-disk-takes-no-files.md), since it knew of no version that allows the files.
