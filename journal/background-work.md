# Background work that is long, or held up

The demand: one row, view, table or dead node holds up no other's expiry or erasure; work that keeps failing or makes no progress is named in `problems`, with its cause; and work that makes progress is not cancelled. [A long fold](bugs/retention/long-fold-is-begun-again.md) broke the last two.

## Long calls

| option | outcome |
| --- | --- |
| A timeout of an hour | A lost call stops a table's retention for that hour, and a longer fold never ends. |
| A timeout that doubles | The bug: all work is thrown away at each doubling, and again under each new leader. |
| A message that asks for progress | Not built. It needs a new message for each of the two hops, so neither works before `finalize`. |
| Repeat the call, keep the earlier ones open, and let the callee join them | Chosen. No message changes. |

Each hop judges its own progress. A replica gives a fold up after five minutes without a tile or a batch. A gateway gives each request to the ledger 15 s, ends a fold that the catalog has overtaken, and tries a failed part again for up to 30 s. It goes on for 10 s without a caller, and every leader asks the same gateway first.

**Cost.** During an upgrade, a node of `02dc40cf` does the work once for each repeat: after 15 s, 45 s, 105 s and so on. The first to end counts. A fold is still begun again if its gateway dies or one of its replicas restarts, since its copies can then not be vouched for. A leader that suspects the first gateway asks the next, so two folds may run for a while. The erasure of the same table waits for the end of a fold that has stored states.

With the leader paused for 1.5 s every 16 s, 5 million rows under three views in 256 MiB were folded in 234 s.

## What is named

Every loop in the background was read for what it does with an error. A `Watchdog` reports after 30 s without a success, and the status asks each node that answers. Before `finalize` a node knows only its own.

| work | before | now |
| --- | --- | --- |
| a fold | named only if it failed for good | also if it keeps failing, is overtaken again and again, or is long |
| a plain expiry, a purge, the split of a TTL bucket, and a backup's hold on those | silent | named by the leader while the limit stands still |
| a round of erasure, and its confirmation | only `waiting_for` in `system.erasures` | silent nodes and a backup after 30 s, slow nodes after a third of the deadline |
| the release of claims, sealing | a line at the level `debug` | named |
| flushes, compactions, a shard's erasure, the list of superseded rows, checkpoints of summaries, deleting a shard or old manifests | at most one line in that node's log | named |
| repair, changes of the layout | `under-replicated`, without a cause | named, with the last error |
| lacking manifests, the check after a start, a hanging disk, the ledger's sweep, the voters | already named | unchanged |
| key directories, rollups, the query log | a line in the log | unchanged: a query does without them |

Each table has its own task for folds, erasures and claims, and each shard for its files. What is still shared is by design. A view that fails, or a partition without a majority, holds up its own table's expiry, since a table has one watermark and no row may expire before its views have it. A worker writes one segment at a time, in the order of asking.
