# Bounding the resolver's work

## The problem

Four cases made a keyed table unreadable on a `healthy` cluster: a rebuild of many states, a flood of restatements, a bulk
`UPDATE`, and a full disk.

## Elections

| option | verdict |
| --- | --- |
| bound a step's rows | Still quadratic: each step searches a segment's earlier versions again. |
| divide a step by ranges of keys | Every range touches the marks of every batch, so all pages are rewritten for each. |
| divide by snapshots, and hand the winners on | Chosen. Each version is read a bounded number of times, and marks arrive page by page. |

A set of the keys that have been elected would have no bound. The marks serve instead: only a key's winner has none.
That alone left keys with a time quadratic (226 KB read for 16 states, 4,350 KB for 64), because the index of recent keys hides the batches that a step has yet to show. So keys that have come three times are searched for without it.

## Pages

Splitting a page by keys is a new format, for which every upgraded node would rebuild its lists. An empty page after an
oversized one would not help the pages that exist. A cached list of each page's batches does, and needs no format. The batches
of the oversized snapshot itself still decode it once each.

## Backpressure

A 429 would fail the statement that follows a large `UPDATE`, and a resolver that is stuck would stop all writes. So a replica only
delays its acknowledgement: by 200 µs a row, for at most half of the sender's first timeout, and no longer than it is behind.

That slowed each sender, but not their sum, so [many senders still outran it](bugs/overload/overload-outlasts-its-load.md). The 200 µs are now shared by all, and what does not fit is refused.

## Health

Unresolved rows are normal under load, so their number cannot be the test. Their age alone would call a replica healthy for the first
seconds of an hour's rebuild. A replica is therefore behind if it has not resolved its partition's epoch, or if its lag is over five
seconds. That stays out of `lacking`, which steers moves, once version 11 has a message for it.
