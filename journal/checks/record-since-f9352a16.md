# The final checks since f9352a16

**No run lost a row or gave a wrong answer.** One case found a hang, which is mended. One seed of the simulation and `--greedy` broke, and neither is traced. Fewer runs were made than were wanted, and `.ci/nightly` ran only in pieces.

They were release builds of `7ef968ff` or of the final code, which differ only by [that fix](../bugs/ledger/one-copied-voter-awaits-no-replaced-worker.md). The machine had 32 cores. Its load was under 50, but for about 17 of 60 minutes, when it reached 96. Those fell on the first history, the main jobs, some of the cases, and a part of the last history and of `--differential`.

| check | code | seed | judged | outcome |
| --- | --- | --- | --- | --- |
| all cases | `7ef968ff` | | 1,261 | one broke, by that hang |
| that case with 30 rounds, and seven cases of witnesses | final | | | all hold |
| the open bugs | `7ef968ff` | | 24 | 23 show (1) |
| `history.py`, with each fault once | `7ef968ff` | 81001 | 27,182 answers, 40 faults | nothing broke (2) |
| `--secure --seconds 120` | final | 81002 | 5,572 answers, 8 faults | nothing broke |
| two regions, 120 s | final | 81003 | 4,238 answers, 8 faults | nothing broke |
| power losses, held syncs and bad disks, 120 s | final | 81004 | 4,174 answers, 10 faults | nothing broke |
| `_main_job.py`, 180 s, five times | `7ef968ff` | 81101 to 81105 | 76,867 requests | all hold, and each caught its ten planted errors |
| `_record.py`, `keys.py` in eight shapes, `differ.py`, `shapes.py` | final | | | all hold |
| `bench --differential 600` | final | 81301 | 167,464 answers | holds |
| `bench --faults`, five minutes | final | 81201 | 11,276 answers | holds |
| `bench --greedy 200`, stopped after seven minutes | final | 81401 | 125 of the 200, and the known ones | **seven went on after their end** (3) |
| the upgrade cases from 0.6, 0.5 and 0.4 | final | | 92 runs | all hold, and the open bugs show |
| the rolling upgrade from 0.6 | final | | 11,406 requests, 15 restarts | holds; the longest took 0.70 s |
| the simulation, of all 16 kinds | `7ef968ff` | from 820,000 and 830,000 past each kind's first | 760 seeds | **7830007 hangs** (4) |

1. `operator/accepted-loss-needs-half-empty-disks` held. It depends on how much a flush has left in the WAL, and failed in 6 of 7 runs on a busy machine. So the nightly check of open bugs can fail by chance.
2. The runner's limit of 25 minutes ended it after its verdict. With the nightly's own limit of 15 it could never have passed, so that is now an hour. One history raises the load by about 35, so they now run one at a time.
3. The nodes still used 0.9 to 1.0 cores after those statements. Two of them had succeeded, one within 66 ms, so background work may be the cause. That is a guess. It had ten cores beside the simulation, at a load under 25.
4. Most voters go back to older disks twice, and a loss is accepted. Nothing is then served for 60 s, while two nodes are silent. `cargo simulate 7830007` repeats it. Whether the product or the story is wrong is not known. A last run of 30 seeds was stopped without a verdict, and is not counted.

## Not done

- Six of the ten histories, the other five minutes of `--faults`, and the other seeds of the 3,000.
- `.ci/nightly` in one piece, its secure history with every fault, and its upgrade to a next release.
- The README's two commands in a fresh clone. A clean copy of the tree built in release mode, the demo started and stopped, and the tests passed in another checkout.
- Any run at the full size since [the return of all workers](../return-of-all-workers.md).
- An independent check of the last mends: partial answers and losses beside an expiry, the NULLs of revived rows, `UNDROP` and `verify` of older views, and the copied voter.
