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

A second proved too short. A question that is delayed by more than the lag cannot use the rollup, and its scan delays the next; 600 nodes on one machine
collapsed, most likely of that. The lag is now 12 s while batches keep coming ([`lag.rs`](../crates/query/src/worker/rollup/lag.rs)).

A view's time bucket is stored as the bucket's start, however the view wrote it. One test then
decides every question: can this expression tell two times of one bucket apart? That serves
`date_trunc('day')`, `date_bin`, `extract(dow)` and Grafana's `floor(epoch / n) * n` from an hourly
view, with no rule for each pair.

## The tree is not planned

A node with more pieces than its fan-in hands out shares, and fetches for itself whatever a share
comes back without. Coverage makes that safe: the reply says what it holds, and a piece cannot be
merged twice. A planned tree would need repairing when a merger dies; this one has nothing to repair.

## Hedging on evidence

The usual hedge asks a second replica after a fixed delay. Our questions take from 1 ms to many
seconds, so any delay short enough for a dashboard would run every scan twice, and move its bytes
twice. Instead an overdue worker is probed, for about 20 B. A second replica is asked only if the
first is silent, behind the ledger, or has got no work done since the last probe.

## Sessions without state

Complete answers are at the newest snapshot and cannot go backwards. Only a partial one can, so the
session token is a snapshot and the few partitions that lag behind it. No gateway remembers anything.
A session that has seen a partition's batches is refused a partial answer without them.
