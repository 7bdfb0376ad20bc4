# Partials, rollups and the merge tree

## Keeping a rollup from ever being stale

A view must include every batch of the snapshot that a question names, no more and no fewer, while
batches keep arriving and questions at slightly different snapshots are in flight.

| option | why not |
| --- | --- |
| Update cells when a copy arrives | A copy may never be committed, or be committed under another attempt. This is how other engines come to count a retry in the view but not in the table. |
| Update cells at commit | States cannot be subtracted from, so a question at the snapshot just past could not use them. |
| Keep each recent batch's cells apart | Works, and was the first design. It needs a second list of states and a rule for when to fold them in. |
| **Stay a second behind, and scan the rest** | Chosen. |

An answer is the rollup through snapshot B, plus a scan of the batches in (B, S]. The scan is code
that had to exist anyway. It also makes a rollup that is still being built, over its budget or
newer than an `as_of` no special case: B is then 0.

A second proved too short. A question that is delayed by more than the lag cannot use the rollup, and its scan delays the next.
The lag is now 12 s while batches keep coming ([`lag.rs`](../crates/query/src/worker/summaries/lag.rs)).

A view's time bucket is stored as the bucket's start, however the view wrote it. One test then
decides every question: can this expression tell two times of one bucket apart? That serves
`date_trunc('day')`, `date_bin`, `extract(dow)` and Grafana's `floor(epoch / n) * n` from an hourly
view, with no rule for each pair.

## The tree is not planned

A node with more pieces than its fan-in hands out shares, and fetches for itself whatever a share
comes back without. Coverage makes that safe: the reply says what it holds, and a piece cannot be
merged twice. A planned tree would need repairing when a merger dies; this one has nothing to repair.
A gateway first cuts its pieces [by site](shared-refreshes.md).

## Hedging on evidence

The usual hedge asks a second replica after a fixed delay. Our questions take from 1 ms to many
seconds, so any delay short enough for a dashboard would run every scan twice, and move its bytes
twice. Instead an overdue worker is probed, for about 20 B.

The first version hedged whenever that probe was late or said "behind", and asked the node last for 3 s. At the full scale it was wrong three ways:

| what happened | now |
| --- | --- |
| On a busy cluster every probe is late, so all work was done three times. | The other replicas are probed too, and one is asked only if it is *fitter* than all that were. |
| Suspicion wore off, so some wave always met one of ten frozen workers again. A successor was asked before it had its rollups. | A doubt is lifted only by a probe that no question waits for, and a worker says that it is *cold* until its rollups are built. |
| A slow wave left so much news that the next went through mergers, which had to find the frozen worker for themselves. | A gateway keeps the pieces that it has doubts about, and a wave's fan-in is four times wider. |

The cost is one more round trip before the first hedge. A shuffle's sources have no other replica to hedge with. They are given up after 300 ms of silence
instead of 1.5 s, since a source that was only slow still has what it parked; a second try is patient.

## Sessions without state

Complete answers are at the newest snapshot and cannot go backwards. Only a partial one can, so the
session token is a snapshot and the few partitions that lag behind it. No gateway remembers anything.
A session that has seen a partition's batches is refused a partial answer without them.
