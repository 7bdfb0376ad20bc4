# A read gets the snapshot before its tick's entry

## The problem

A read that shared a tick with commits got that tick's new entry. No cached partial can have it yet, so each beat's dashboards waited for a refresh that began only after the round of consensus.

## Options

| option | verdict |
| --- | --- |
| The leader's commit index when the tick arrives (Raft's ReadIndex) | Not built. It needs a new field, and a proof that the leader has committed in its term. |
| **The snapshot just before the entry** | Chosen. The entry was proposed after the read arrived, so all that was committed by then lies before it, under any leader. It is the same index unless entries overlap, and nothing changes on the wire. |
| Begin a query at that snapshot | Rejected by reading. A second fragment or a probe would find its partial a snapshot ahead, and gather anew. |
| **Let the cache move a query back to it** | Chosen, for a query that reads once. A refresh still goes to the newest snapshot, so it serves two ticks. A subscriber asks its hub for the earliest snapshot that will do, which puts gateways into step. |
| Refresh at each entry, ahead of the queries | Not built. That would overlap the round, but give back the saving, and an express entry in mid-beat would waste it. |

So **a refresh does not overlap the round.** It is needed less often, and those who wait for it wait as long as before.

## Tests

A random history on five voters cuts off and freezes leaders. Each read must have all that any client had been told, or any replica had applied, when it began. It passed on 72 seeds. In another test a client changes gateways with every query, and fewer than two entries in three may be followed by a refresh.
With the snapshot two before the entry planted, both failed. There is no exhaustive model.

## Figures

`wide-gateway.py --seconds 8` ran for `becfa041` and `d69fee6e` side by side, three times, on six cores each. The builds differ in other work too.

| ms of CPU for a dashboard | before | after |
| --- | --- | --- |
| 33 partitions: at its gateway | 1.25, 1.22, 1.24 | 1.10, 1.42, 1.13 |
| in all | 2.41, 2.33, 2.25 | 2.07, 2.82, 2.01 |
| 333 partitions: at its gateway | 1.00, 1.07, 0.97 | 0.98, 0.87, 0.95 |
| in all | 1.00, 2.02, 1.51 | 1.56, 1.37, 1.38 |

**The gain is within the noise there.** The full scale has not been run with and without this change alone. A dashboard costs its gateway no more on 333 partitions than on 33, in either build.
