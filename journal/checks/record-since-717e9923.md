# The record since 717e9923, and the final code's

A model that wrote none of the code recorded what clients sent and got while nodes failed, and judged that by [the promises](../../docs/guarantees.md). The final code is `1bc329cc`.

- No run under faults lost a row or gave a wrong answer.
- **Three of ten histories and one of three runs of `bench --faults` broke a promise on the final code**: three by limits of time, and one by a refusal. So did the rolling upgrade whenever it lacked its cores.
- **[A prepared statement fills the wrong gaps](../bugs/users/prepared-gaps-keep-an-earlier-zone.md) after a change of zone.** That is a wrong answer, and open.
- 850 simulation seeds ran on the final code, where 3,000 were wanted.

The machine had 32 cores at a load of 100 to 350. So a history of 240 s had only 4 to 17 of its faults, besides the restarts of an upgrade. No judge, limit or load was changed.

## What is promised anew

No numbered promise was reworded. Until `finalize`, `ALTER TABLE` adds a default and changes a type as release 0.5 did, which the histories through an upgrade judge under P6 and P40.

## The final code

It was an optimised build, compiled incrementally and with frame pointers.

| check | seed | requests | faults | outcome |
| --- | --- | --- | --- | --- |
| `history.py --seconds 240` | 70001001 | 13,255 | 8 | **P32 broke** (1) |
| the same | 70001004 | 25,085 | 17 | nothing broke |
| the same | 70001010 | 17,102 | 7 | nothing broke |
| `--secure` | 70001003 | 15,277 | 6 | **P20 broke** (2) |
| the same | 70001006 | 15,764 | 8 | nothing broke |
| two regions | 70001005 | 13,598 | 4 | **P44 broke** (3) |
| the same | 70001008 | 26,069 | 9 | nothing broke |
| power losses, held syncs, and old, empty, full and failing disks | 70001002 | 9,900 | 6 | nothing broke |
| the same | 70001009 | 17,256 | 9 | nothing broke |
| `--upgrade-to --real-release`, from `bb7305f1` | 70001007 | 17,810 | 21 | nothing broke |
| `_main_job.py`, 180 s, five times | 70001101 to 70001105 | 46,843 | 78 | all hold, and each caught its ten planted errors |
| `bench --faults`, 12 minutes | 70001201 | over 17,165 | 28 | **23 requests failed without excuse** (4) |
| the same, 6 minutes | 70001202 | over 17,440 | 28 | holds |
| the same, 5 minutes | 70001203 | over 19,456 | 28 | holds |
| `bench --differential 600` | 70001301 | 51,015 answers | 75 | holds |
| the rolling upgrade from `bb7305f1`, on shared cores | | | | **broke three times of three** (5) |
| the same, with priority on six cores | | 9,967 | 15 restarts | holds; none failed, and the longest took 0.72 s |
| the 22 upgrade cases from `bb7305f1`, with its folders and backup | | | | all hold |
| the simulation, all 16 kinds in equal turns | from 710,000 past each kind's first | | | none of 850 failed |
| gaps filled in seven zones, across changes of the clocks | 70002001 | 224 | | **24 wrong** where the driver had prepared them, and none unprepared |

A first start of both benches was void: the script gave them one folder.

To trace the breaks of time, their seeds ran once more on the final code, with fewer runs beside them and a load of about 140. A seed repeats the choices but not the timing, so this points to the load and does not prove it. These do not replace the runs above.

| check | seed | outcome |
| --- | --- | --- |
| `history.py`, with 12 faults | 70001001 | nothing broke |
| two regions, with 10 faults | 70001005 | nothing broke |
| `--upgrade-to --real-release`, with 20 faults | 70000005 | nothing broke; the restore of (6) took 12 s |
| `bench --faults` | 70001201 | holds |

## Earlier code

A † marks the slower build of the tests.

| check | commit | seed | outcome |
| --- | --- | --- | --- |
| `history.py` with all faults: plain, secure, two regions | `717e9923` | 70000001 to 70000003 | **not judged**: the first passed the runner's 25 minutes, and the others were stopped as they would have too |
| `_main_job.py` | `717e9923` | 70000101 | holds |
| `bench --faults`; `--differential 300` | `717e9923` | 70000201; 70000301 | both hold |
| the 21 upgrade cases from `bb7305f1` | `717e9923` | | all hold |
| the simulation | `717e9923`† | from 700,000 past each kind's first | none of 124 failed |
| `--upgrade-to --real-release` | a draft of `399158eb`† | 663014, which [had failed](record-since-becfa041.md#the-finds) | nothing broke, with columns retyped and added before `finalize` |
| the same | the same | 70000005 | **P54 broke** (6) |
| power losses | `a4e05118` | 70000004 | nothing broke |
| `_main_job.py` | `a4e05118` | 70000102 | holds |
| the rolling upgrade, on shared cores | `a4e05118` | | **191 requests failed** (5) |
| the simulation | `e7f3be30` | from 700,200 past each kind's first | none of 96 failed |

## The breaks

1. **A late erasure.** Ten tables were not erased within 9 s and 15 s of slack. `system.erasures` showed progress at each look, and a later look found all done. Erasing is upkeep, which gives way to all other programs.
2. **A 410 that the documents allow, and the judge does not.** Two looks back at other districts were refused. Their snapshots held a batch that was its district's only one when it was replaced. The ledger remembers a removal's `cluster_by` values only [while other rows have those](../../docs/sql.md#looking-back), since it would else keep an erased value (P32). The judge makes that exception for `DELETE` but not for a retraction, so it can fail so again. That the erasure came before the district's next batch, 14 s later, is inferred from `erase_within_ms`. By its strictest reading P20 is broken too, as those queries needed no erased row.
3. **The ledger was away for about 25 s, with no fault.** The quickest of five round trips on loopback took 276 to 567 ms. All six voters took that for distance and restarted with longer leases, elected a leader 11 s after the last of them, and restarted again when the round trips fell. The cluster then became healthy by itself. How much of that time was the stall, and how much the restarts, is not known. `lease.rs` has not changed since `717e9923`.
4. **Requests got a 503, or no reply in 22 s.** All 23 are about availability. The twelve that were printed lie in two stretches of about 20 s, and the run had 77 elections.
5. **The rolling upgrade needs its cores.** Its nodes got about one of their four, and loading its history took 34 to 63 s, where an idle machine takes 4. Two runs had 429s, and waits of 7 and 20 s. In two others the cluster was not healthy a minute after the first restart. The first of those left no logs, and named a ledger without a leader. In the second, the old release said the same before any node was restarted. Elections went on, and round trips reached 1.5 s.
6. **A restore did not end in 180 s**, on the slower build at a load of 200. Its logs were not kept, so a hang is not ruled out. In three starved histories on the final code, the same restore took 37 to 116 s.

## Changed tests

| test | as strict as before? |
| --- | --- |
| the twin of `bench --differential`, in `c46390ca` | Yes. Both answers must still equal a recomputation, and only a query that reads `now()` has a second instant. If the second twin gets no answer, only the equality of their texts goes unjudged. |
| the deferrable key of `keys.py` | Yes. A true clash is still 23505. If either `ALTER` failed, PostgreSQL would be as strict as before, or its next answers would differ. |
| the check of an earlier backup | Stricter, and it was seen to run. It is skipped without a word if `restore --list` fails. |
| [`a-correction-gives-a-second-home`](../bugs/tests/first-hint-names-the-gateway.md) | Yes. Its new first hints come from replays without corrections, and every later hint must still equal them. |

## Not tried

- The upgrade cases from `02dc40cf`, `febcaf38` and `516628f`, since those releases were not built. The `end_to_end` tests hold golden folders of all five releases, and backups of the four that make any.
- A history with every fault, and one with `--upgrade-from`.
- The other seeds of the simulation. One takes about 10 s of a core in a release build, and 11 to 65 s in the tests' build. All seeds from 62,000,000 on are of one kind.
