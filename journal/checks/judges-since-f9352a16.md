# Mending the judges

An independent check of the core had two alarms of `record/_judge.py`, and an audit had listed four holes in the judges. Both alarms were the judge's. All runs were of release builds, on four cores of a machine with a load of 55 to 100.

## A lasting view that lacked its oldest rows

The first record was not kept, and a plain run of its seed, 771301, did not repeat the alarm. A copy of the recorder then made four views just after a step of expiry, with a slower prober. It also asked each table for `min(e)` as of the snapshot that made its view.

- Without those answers, the old judge called 17 answers of one view wrong. The first lacked the rows of seconds 704 and 705, and 1,436 rows were in doubt.
- At snapshot 995, which made the view, the table's own oldest row was of second 706. So the rows had expired before there was a view, and the system was right. With that answer the old judge holds too.
- The probes had left the watermark between 701 and 706, and the judge took the lowest. The recorder hides a table right after it makes a view, so the prober could not look back.

That proves the alarm of this record. The first one has the same signs, and no more can be said of it.

The recorder now asks before, at and after that snapshot. If the watermark still stays open, one value of it must fit every answer of the record. With the view's oldest second taken out of three answers, all three are caught, with those probes and without.

## Rows in the wrong partition

`guess_places` went by the meter, though a key with `district` is owned by both, and it ignored the listed sizes. Now a placing must fill each listed part exactly. If several do, the record counts that, and one of them must fit every answer. At most 40 are tried, so the search may miss the right one and raise an alarm.

The fetches of a quarter of the batches were taken out of a record, so that the truth was known:

| key | rows | the old judge: wrong, and of those taken for known | the new one's first choice |
| --- | --- | --- | --- |
| `meter, ts` | 1,971 | 5, 0 | 0, 0 |
| `meter, district, ts` | 4,127 | 289, 70 | 28, 0 |

The plain run of 771301 broke "missing counts the batches" 8 times under the old judge, which had left three rows of a batch without a place. It holds now. `--plant` catches all 16 errors that it has a place for, at three places each.

## The four holes

All four were still open.

| hole | now | shown |
| --- | --- | --- |
| A give-up excused every earlier 410. | No removal or give-up excuses a refusal if a write that was sent afterwards has an earlier snapshot. The judges of keyed tables and of the fleet still take a later removal for a reason. | Of 226 forged refusals of looks back at `readings`, 220 are caught, and none was. Some of the forged ones join a table that has removals. Of 19 fetches all are caught, and none was. `--plant` has both. |
| A failure of `restore --list` was passed over. | It breaks P53, and so does a list that does not end with the newest backup. | A wrapper that fails that command breaks a real history. `--plant` has it. |
| A 410 that sql.md allows was flagged. | It is allowed and counted if a removal within the query's times took a district's last rows, and a district that the query names has no row left in its times. This is the one rule that became looser. `look-back-needs-a-row-in-its-window` showed that refusal. | In a forged record that refusal passes. It is caught if the named district has a row, or if no district was emptied. |
| Final checks were run again at a lower load. | That is no rule of a judge, and stays open until they have run on a quiet machine. | |

The planted error "a late batch does not count" was missed once, since it had picked an answer without a late batch. It now picks one that has some.

## The ending of the histories

`history.py` and `keys.py` had small batches in parts, and retractions beside erasures and restarts. They lacked the size and the ending. Now both save two batches of 600,000 rows in two parts each and a small one, and restart all nodes. Then they give every worker an empty disk in turn, and read from each replica while the other two are dead. A replica whose fellows the ledger's majority needs is read beside them, and the run says so.

| | `f9352a16` | this release |
| --- | --- | --- |
| `keys.py` | seed 2: a replica "has 2 batches at 69, and the asker's ledger 4" | seeds 2 and 3 hold |
| `history.py` | seeds 12 and 16 break P44, the second with such a message | seed 14 holds: secure, after a retirement and growth, and before `destroy` and `amnesia` |

A first try with one large batch held on `f9352a16`: its parts take 150 KB of the page's 256. The ending took 54 s on 9 nodes and 126 s on 12. `keys.py --steps`, which CI runs, leaves it out. No history with all faults has run with it, and the sweep's bug was not planted.

## A longer retention

`_record.py 771302` broke P33 at 9 probes and P13 at 4 answers, under the old judge too. A retention went from 26 to 32 s at snapshot 1100, and a row that was 30 s old was saved at 1104, below the old watermark. sql.md says that a longer retention takes late rows at once, so the row rightly counts. Each probe shows that row, and each answer has one row more than the judge. The judge knew only one watermark for a table, which never fell.

It now lets that fall at a confirmed `ALTER` that lengthens the retention of a table whose watermark may fall, and only if a later row lies below the former one. That stays as a floor for all earlier rows and their updates. Any other record is judged as before. `--plant` has a longer retention that brings an expired row back.
