# The record since 08483440

Someone who wrote none of the code recorded what clients sent and got while nodes failed, and judged that by [the promises](../../docs/guarantees.md).
No run was shown to lose a row or give a wrong answer. Four runs failed: two by their judges, of which one is argued and not proven, and two on a starved machine. One warning is not traced.
All were release builds, on 32 cores that builds kept at a load of 12 to 290.

## What is promised anew

No numbered promise was reworded. The documents add these:

| promise | judged by |
| --- | --- |
| A meter follows its new producer, and a home knows its own keys, with one row counting for each key (P61). | both own recorders, `_main_job.py`, the histories |
| A large `UPDATE` ends beside corrections, and loses none (P63). | "edits": up to 64,000 rows, and its count |
| Producers and keys leave a partition whose disks fill. | "edits": partitions became `full`, and answers stayed exact. The shares of rows were not judged. |
| An owner without a quorum gets a new replica at once. | only that answers stay exact with two replicas dead, not how soon saving goes on |
| Version 11 rolls to 12 under load, and a node can go back until `finalize` (P65). | four kinds of run below |
| No flood of queries causes an election. | `bench --faults`: none at three times the load that was carried |
| `ASOF JOIN`, joins by ranges, a redone `MERGE`, `disk_full_in_s` | not judged |

## The runs

Two recorders were written for this check, and are not in the tree.

- **"Edits"** is `_main_job.py` without its lasting views. Producers follow their hints, whole meters are deleted, erased and sent again through other collectors, and a large `UPDATE` runs beside corrections of its keys. All workers are killed, a partition's replicas get old disks in turn, disks fill and the cluster grows. At the end every row is read back. It caught 8 of 8 planted errors.
- **"Meters"** has up to two million meters that arrive, move and are corrected, while the runs of the key directory are flipped, cut and put back. No error was planted in it.

| check | commit | seed | requests | faults | outcome |
| --- | --- | --- | --- | --- | --- |
| `rolling-upgrade.py`, `REAL_RELEASE=1` | `bb7305f1` to `41545b95` | | | | **not judged** (1) |
| the same, with its progress printed | `bb7305f1` to `41545b95` | | 13,730 | 15 restarts | **none failed, but one took 2.34 s** (1) |
| the same, unchanged | `bb7305f1` to `5d674168` | | 9,067 | 15 restarts | holds; the longest took 0.71 s |
| `history.py --upgrade-to --real-release`, 200 s | `bb7305f1` to `5d674168` | 662041 | 22,438 | 22 | nothing broke; its erasures were not due |
| `history.py`, 240 s | `5d674168` | 662042 | 41,274 | 22 | nothing broke |
| `--secure`, 170 s | `5d674168` | 662043 | 28,264 | 12 | nothing broke |
| two regions, 150 s | `5d674168` | 662044 | 38,600 | 15 | nothing broke |
| power losses, held syncs, old and full disks, failing reads | `5d674168` | 662045 | 41,450 | 15 | nothing broke |
| `_main_job.py` | `41545b95` | 662001 | 9,409 | 13 | holds |
| the same, with only kills of single nodes, by a mistyped argument | `5d674168` | 662002 | 14,630 | 20 | holds |
| the same, with its usual faults | `5d674168` | 662003 | 14,540 | 16 | holds |
| `_record.py` | `5d674168` | 662031 | over 7,639 | 6 | holds |
| `keys.py` | `5d674168` | 662062 | 2,075 answers | | **one differs** (2) |
| `bench --faults` | `5d674168` | 662051 | over 20,172 | 28 | holds |
| `bench --differential 120` | `5d674168` | 662052 | 10,785 answers | 8 | **one pair differs** (3) |
| `bench --differential 100` | `5d674168` | 662053 | 95,977 answers | 12 | holds |
| edits | `41545b95` | 662011 | 5,444 | 6 | holds |
| edits | `5d674168` | 662012 | 7,948 | 9 | holds, with a warning (4) |
| edits, amid an upgrade | `bb7305f1` to `5d674168` | 662013 | 8,104 | 9 restarts and 5 | holds |
| edits | `5d674168` | 662014 | 12,625 | 9 | holds |
| edits | `5d674168` | 662015 | 11,090 | 10 | holds |
| meters | `5d674168` | 662021 | 1,271 | 9 | holds |
| meters, amid an upgrade in which two voters go back | `bb7305f1` to `5d674168` | 662022 | 3,148 | 13 restarts and 9 | holds |

## The breaks

1. **A starved machine, most likely.** In the first run the cluster shared its four cores with builds. Loading its history on the old release took 36 s, where the later runs took 3 and 4 s, and during the upgrade requests piled up until the client ran out of descriptors. The second ran at a load of 130. Its long wait came after `finalize`, while one worker was down. The third ran at a load of 20.
2. **The judge.** `UPDATE t SET ts = ts + interval '1 second'` moved a key onto one that moved too. PostgreSQL checks each row as it goes, and gave 23505. Tallyfold checks at the statement's end, as `bb7305f1` does, and a script of two rows shows the same on both. `keys.py` can fail so whenever it draws that change twice for one meter, and the documents do not list the difference.
3. **The judge, by argument.** Each of the two answers equals a recomputation. The table kept 5 s, the query asked for `ts >= now() - interval '5 seconds'`, and it took 0.53 s across a whole second, during the fault `ambush-leader`. A gateway reads `now()` once the ledger has answered. The judge tries the highest watermark first, with `now()` at the request's start, and writes that instant into the uncached twin, which then has a second's rows more. The rows were not kept, so this is not proven. `Asked::judge` should offer the twin each instant that fits.
4. **Not traced.** One replica logged "the list of superseded rows is damaged" amid an erasure, 18 s after it had started from a power loss, and 100 s after an old disk. Nothing had damaged a file, and pages are written durably. It made the list again, and no answer was wrong. The other runs of that recorder did not show it.

Neither judge was changed.

## Not tried

- Anything after `5d674168`, of which no release build was at hand. That includes the coding of corrections and frames, the filters of pages of marks, the caches of losers and patches, and the closing of a new meter's past. This check must be repeated on the final code.
- Histories with every fault: each had at most about half of them. No simulation, no `bench --greedy`, and only one shape of `keys.py`.
- Folders and backups of the releases before `bb7305f1`.
