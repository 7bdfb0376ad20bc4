# All cases on 1bc329cc

They ran once on an optimised build, twelve at a time, beside the histories and the tests. The load of the 32 cores was 200 to 300. **994 of 998 held.**

| case | what happened | what came of it |
| --- | --- | --- |
| `backups/keyed-restore-outlasts-faults` | The restore stopped when its gateway was killed during its last statement. | [A bug](../bugs/backups/restore-stops-at-its-last-statements.md), which is open. |
| `keys/a-correction-gives-a-second-home` | A first hint named the gateway. | [The case was wrong](../bugs/tests/first-hint-names-the-gateway.md), and is mended. |
| `overload/overload-outlasts-its-load` | Queries failed for 48 s after the load, where 30 are allowed. | Its two cores were shared. With priority on them it served after 6 s, and `717e9923` after 4. So a backlog is bounded by the cores that a node had while it grew. |
| `fleet/last-living-gateway-retires` | It was not judged, since a dead node had not been replaced after 150 s. | **Not traced**, since its logs were not kept. The same two replacements then took 61 to 63 s in twelve runs of each build. |

The case of [prepared gaps](../bugs/users/prepared-gaps-keep-an-earlier-zone.md) was added afterwards, as an expected failure.

## Benchmarks with marks

`resent-day-stalls-dashboards` ran once in each form, while other programs had one to four of its six cores. No request failed, and the longest took 1.3 s. Both miss narrowly.

| | the worst p99, over the calm one (mark 3) | share of the idle cores (mark 50%) |
| --- | --- | --- |
| a day sent again | **3.8** | **48%** |
| `BACKFILL=1` | **3.2** | **23%** |

`bench --greedy 200` ran with priority on the same busy machine, and **not on a quiet one**. It failed, since 4 of 259 statements made a batch wait too long, for 311 to 487 ms. Three of those were among its first dozen, at a load of about 280. None was traced.
