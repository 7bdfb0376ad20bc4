# The record since bb7305f1

Someone who wrote none of the code recorded what clients sent and got while nodes failed, and judged that by [the promises](../../docs/guarantees.md).
No run on `fd3a5f4a` or `5fb9ad24` lost a row or gave a wrong answer. One erasure was late, and three wrong answers on `1a9b6808` are not traced.
All were release builds, on 32 cores that builds kept at a load of 30 to 320.

## The runs

"Own" is a recorder that was written for this check, and is not in the tree. It lengthens and shortens the retention of three keyed tables under late rows, erases rows during outages while it looks back at other districts, and moves keys between producers.

| check | commit | seed | requests | faults | outcome |
| --- | --- | --- | --- | --- | --- |
| `history.py` | `1a9b6808` | 661001 | 100,157 | 39 | holds |
| `--upgrade-to`, `--real-release` | `bb7305f1` to `1a9b6808` | 661002 | 85,936 | 53 | **P20**, 8 times (1) |
| `--seconds 200` | `fd3a5f4a` | 990003 | 22,886 | 13 | **P32** (2) |
| the same, without backups | `bb7305f1` | 990003 | 19,353 | 12 | **P20**, 7 times: the gaps that are mended since |
| only whole partitions fail, without backups, fleet and tenants | `fd3a5f4a` | 990003 | 10,136 | 10 | nothing broke |
| no faults or backups, side by side | `bb7305f1`, `5fb9ad24` | 990003 | 12,905, 13,140 | 0 | nothing broke |
| `--secure --seconds 200` | `fd3a5f4a` | 661011 | 21,679 | 10 | holds |
| two regions, 180 s | `fd3a5f4a` | 661012 | 18,665 | 8 | holds |
| two regions that fail whole, without backups | `fd3a5f4a` | 661014 | 9,963 | 7 | nothing broke |
| power losses, held syncs, failing reads | `fd3a5f4a` | 661013 | 20,786 | 8 | holds |
| `_main_job.py` | `1a9b6808` | 661003 | 8,060 | 12 | holds |
| `_main_job.py` | `5fb9ad24` | 661016 | 10,469 | 13 | holds |
| `_record.py` | `1a9b6808` | 661005 | over 6,497 | 6 | **P13, P27**, 3 answers (3) |
| the same, to get a record | `1a9b6808` | 661005 | over 6,175 | 5 | nothing broke |
| `_record.py` | `1a9b6808` | 120, by mistake | over 15,892 | 6 | **P33, D38, P13** (4) |
| `_record.py` | `fd3a5f4a` | 661005 | over 17,295 | 9 | holds |
| `keys.py` | `fd3a5f4a` | 661009 | 2,085 answers | | holds |
| `rolling-upgrade.py`, `REAL_RELEASE=1` | `bb7305f1` to `fd3a5f4a` | | 10,090 | 15 restarts | holds; none failed, and the longest took 0.71 s |
| own | `1a9b6808` | 661004 | 2,538 | 13 | not judged: the recorder's own error |
| own | `1a9b6808` | 661004 | 3,898 | 12 | **P9** (5) |
| own | `fd3a5f4a` | 661004 | 5,523 | 15 | holds |
| own, finalized as the leader is killed | `bb7305f1` to `fd3a5f4a` | 661007 | 5,211 | 15 | holds |

The first two histories outlasted the runner's time limit, which was suspended for them. No judged limit was changed.
No recorder made the ledger forget a look-up of owners. Its case held once on `5fb9ad24`, but it is a race, and it also held once on `bb7305f1`.

## The breaks

1. Each refusal meets one of two removals from a rolling restart under version 11, whose gaps stay wide, as the changelog says. The judge has no excuse for that, so such a history may always fail.
2. Erasures had not ended after 24 s, at a load of about 185. Their round began within 2 s, and the list of awaited nodes shrank steadily, so nothing stalled. The load is the likely cause, but `bb7305f1` took 5 s at a lower one. Side by side, two waits took 2.0 and 5.1 s on `bb7305f1`, and 6.6 and 5.6 s on `5fb9ad24`.
3. All three differ by the same few rows of a lasting view, and the judge had guessed the fate of 33 rows that changed as they expired. In the next record, turning any one such guess gives two or three wrong answers of that view. So a wrong guess is likely, but the record was not kept, and it is not proven.
4. A `CREATE` lowered the watermark of a table with a short retention, so a row counted that was older than expired ones. A small case shows that on `1a9b6808`, and holds on `bb7305f1` and `fd3a5f4a`. [`4673f6b6` mends it](../floors.md#keyed-tables).
5. After a longer retention, a keyed table with a version column or a lasting view confirmed 68 batches without their late rows. The same commit mends that. The run's breaks of P64 were the recorder's, which compared text with numbers.

## Promises and checks

No numbered promise was reworded in substance. These are weaker than the promises in their strongest form:

- **Two open bugs became limits**, and their cases demand less: [`replaced-witness-is-not-awaited`](../bugs/ledger/replaced-witness-is-not-awaited.md) (P2) and [`unlisted-copy-of-an-outlined-epoch`](../bugs/replicas/unlisted-copy-of-an-outlined-epoch.md) (P49). Both need faults beyond the model, and the reasons hold up.
- **P6 and P9** have a limit where a late row may repeat an expired one. It replaces a silent loss.
- **P6** also refuses producers' names such as `sql-n0-5f3a…`, and a cluster of `02dc40cf` must roll through `bb7305f1` (P65).

The checkers have become stricter. In two records, 6,759 answered looks back were forged into 410s. The new judge caught all that the old one did, and 446 more.
It caught 111 planted errors, and its record had no place for 4. `_judge.py` caught 14 and had no place for 7, `_main_job.py` caught 10 of 10, and `keys.py` 2 of 2.

One hole is in both judges. A give-up at the end of a run excuses each earlier 410 of a table that has no other removal: 397 of 400 forged ones passed for `readings` in seed 661001. Neither long history had a real one.
