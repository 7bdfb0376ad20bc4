# An independent check

A system's authors test what they thought of. So the promises were checked once more by someone who had written none of
it, with a client and a checker in Python that share nothing with ours and recompute in whole numbers and fractions.

## What was held to be promised

| promise | how the record was judged |
| --- | --- |
| saved once | Each acknowledged batch is listed once, by every gateway, at the snapshot that every acknowledgement named. At most one says `"duplicate": false`. Other rows under its identity get a 409. Nothing unsent or refused is listed, and a listing never changes. |
| never stale | An answer holds every batch that any client knew of before the question was sent. |
| exact | Counts, sums, extremes, means, variances, distinct counts and medians equal the recomputation to the last bit, from rollups and from scans, also with `as_of`. |
| bounded | At most 1% of estimates miss their bound. |
| never backwards | No answer lacks a batch that the one before it in its session covered, across gateways. |
| never silently incomplete | An answer is partial only if allowed, equals the recomputation without what it lists, and states the true size of each gap. |
| service | A lost worker fails no request. With the leader, a gateway or a site lost, saves and complete answers go on. Each refusal is a 429 or 503. |
| healing | Within a minute of each fault `/v1/cluster` says healthy, and a replica that it calls whole can answer alone. |

Six writers sent CSV and NDJSON out of order, with retries, replays, twins through two gateways at once, and batches
abandoned in doubt. Six readers asked six questions under each `on_unreachable`, with and without sessions.
The checker caught all five faults planted in a record: a double merge, a stale answer, a silent gap, a lost batch, and a
variance that was off in its last bit.

## On one machine

Ten clusters of 3, 6, 9 and 12 processes went through 65 faults. Each node had a network namespace, so cuts dropped
packets silently.

- Killed, paused or cut off: a worker, a gateway, the leader (also one way, and one link), a site, two and all replicas
  of a partition, all nodes, a restart with a site down, and random groups with no time to recover.
- Disks: empty, old, torn, with a bit flipped in every file (also under a running node), full on one node and on all, and
  another node's. A voter wiped or rolled back while the rest of its majority was dead and only laggards were left.
  A voter wiped after 13,000 entries, more than the log keeps.
- A dead worker replaced; a worker added; a worker, a paused worker and a voter retired; 600 more clients at one gateway.

After the fixes below, **85,481 requests broke no promise**: 51,847 acknowledgements of 45,556 batches, 22,115 answers (379
of them partial), and 1,070 listings. None of 10,440 estimates missed its bound. Losing the leader paused service for 0.7
to 1.0 s, or 1.6 s when it could send but not hear; losing a worker, for 0.1 s. The flooded gateway answered 429 and
peaked at 610 MB. The machine was overloaded throughout, so these times are upper bounds.

## On 9 virtual machines

Power was cut during ingest, which drops what was not synced: three times each on one, two and all three replicas of a
partition, and nine times on all nine machines. Replicas were frozen together just before, so that they failed at one
instant. Some cuts came with slow disks, some with 3% of packets lost, and one after the clocks had been set a day apart
and then 400 days back. **41,291 requests broke no promise, and none of 19,438 batches was lost or counted twice.**

As a control, the same nodes ran with an `fsync` that does nothing. One power loss then broke 553 acknowledgements, and
the checker said so.

## What was found

No wrong answer, but [three bugs](bugs-found.md#by-an-independent-check), all fixed:

1. Nodes started on each other's disks deleted every copy of their data.
2. A gateway that is also a worker could deadlock until its queries timed out.
3. An empty body was saved as a CSV batch.

Two weaknesses remain, and are among the [limits](../docs/guarantees.md#limits). A gateway that has lost only its link to the
leader serves nothing. And a leader whose disk took about half a second to sync stayed leader, and slowed the writers from
about 105 acknowledgements a second to 6; a worker with a still slower disk cost nothing.

Of 530 probes of the interface (every type and format, edge values, status codes, the shape of each reply, the cluster
commands), 527 passed. The other three asked for what was not yet built: `tallyfold load`, the PostgreSQL port, and
`retention`, which was accepted and had no effect.

The check itself was wrong twice. It killed a gateway and demanded that no request fail, and it waited for `healthy`
while keeping a voter dead. It now kills two replicas that are not gateways, and waits for the partitions to be whole.
