# What clients keep open

## Problem

A transaction, a `COPY` and a cursor hold rows, keys, hidden tables and spilled sorts for as long as their client likes.
Seven bugs were holdings that no budget or no erasure knew of.

## Options

| option | verdict |
| --- | --- |
| End every transaction and cursor that is older than an erasure | Breaks exports and bills of other months, which must go on. |
| End a transaction through its session | A session may be waiting for its client, a lock or a socket. And a worker has excused a staged batch by the time that the gateway is probed. |
| Give a staged batch up at the fence, and end a result at the probe | Chosen. Each is decided where the erasure already waits, with no new message. |
| Refuse to stage beyond 4,096 batches at a gateway | A keyed batch counts once for each partition, so large loads that work would be refused. They now fail only if an erasure has waited for a sixth of its time. |

A gateway answers the probe with the last round that no result holds up, and keeps that round as its goal. An answer of
"nothing yet" would let a steady stream of removals and cursors starve the erasure.

## What is left

- A fence that is sent just before a round begins, and takes effect just after, spares a batch that the next fence gives
  up half a second later. The erasure then does not wait for the replicas to drop that copy.
- A query counts only once it has begun to answer. Until then its timeout bounds it.
- `INSERT … SELECT` makes rows of their own, which no erasure of its source concerns.
