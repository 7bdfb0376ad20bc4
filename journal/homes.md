# A batch enters at its replica

**The problem.** At the full scale 8.0 of the 9.3 MB/s between nodes were copies. Each was coded close to its entropy, but a batch entered at a gateway that stores nothing, so it crossed the network three times where two would do.
And each gateway had to learn each collector's series for itself, which took three minutes at 23 MB/s.

Now a worker takes batches by the same code as a gateway, and each reply [names](../crates/ingest/src/intake/hint.rs) the producer's replica in that site. **The bytes across sites are as before.** What goes is the copy within the site.

## What it came to

| all bytes between nodes, MB/s | before | with the hint | without it | aim |
| --- | --- | --- | --- | --- |
| the full scale, one run of 81bc970 | 9.3 | **6.27** | | 6 |
| the small scale, three runs side by side | 0.223 | **0.203 to 0.205** | 0.228 | 0.19 |

Both aims are missed. [The document on performance](../docs/performance.md#the-small-scale) has later runs.

[`bytes-of-producers`](../crates/workload/scripts/bytes-of-producers) measures the rest, here at fe48a9c. The first minute after all nodes were killed takes 1.44 times the steady bytes, nearly all of it queries that fill the gateways' caches again.
The minute after a worker's return takes 1.07 times. On a machine with a load of 300 the first of these was far worse, with up to 2.5 MB/s of queries, and we did not find why.

## How a worker reaches the ledger

| option | |
| --- | --- |
| a replica of the ledger on each worker | every commit would go to 600 nodes |
| each worker calls the leader | 600 connections, and a call across sites for each commit |
| **it calls its site's gateway, whose tick carries the commit** | one call within the site, on the connection that its feed uses |

The leader and the voters see the same ticks as before. The relay adds 4 KB/s of payload at the small scale. A gateway that is slow to answer is hedged after 500 ms, which is safe because a commit may arrive twice.

**Workers are not writers.** Our first plan gave each its own writer and fence. But every worker is sent all fences whenever one moves, so that would have grown as the square of the cluster.
A worker instead [leases](../crates/ingest/src/intake/writer.rs) a run of names from the gateway for 20 s. The price is that a copy which a worker abandons is collected after up to two minutes, and not ten seconds.

**A worker does not hold the producers' homes.** It learns each from the reply to a commit. For a producer that it meets for the first time, it takes a partition of its own that has the producer's rows already, and otherwise asks.
Assuming that whoever comes here belongs here would have been simpler, but a load balancer over the workers would then scatter every producer.

**URLs are not in the ledger.** A node's address for clients may change at any restart, and a new field would have changed the format of every stored layout. A node is asked for its URL, once a minute.

**Tokens.** A worker asks the gateway, and believes the answer for what is left of the gateway's own lease of a second. That is about one more call a batch on a secure cluster. Asking the leader would have added a tick to most acknowledgements.

## Deltas that outlive their sender

A chain of deltas ends when its producer moves or a node restarts, and a batch with nothing to lean on takes 10.1 KB instead of 2.3. These options were argued, and only the last was built.

- **Code against the producer's last stored batch.** The store does not know producers, and three replicas would each decode a tile for every producer just after a start.
- **Write each context as it changes.** That doubles what the log writes, and after a crash the replicas would still hold different ones.
- **Keep one base for each producer at all its replicas**, renewed every 64 batches. A delta against a base is about as short as one in a chain, so one mechanism serves a move, a restart and a replica that returns.

A base is not renewed while a replica is silent, or that replica would come back with one that nobody else has.

## The reply to a commit

We expected the headers to stay as they were, since one exchange takes the place of another. They rose from 94 to 105 KB/s at the small scale. Counting segments by connection showed why: a query's request follows the commit's reply
within a millisecond or two, and Linux acknowledges two small segments in a row at once. Commit 81bc970 has both versions, chosen by `X_LINGER`. Three runs of each, side by side:

| the reply | all bytes, KB/s | headers | p50 of writes, ms |
| --- | --- | --- | --- |
| leaves at once | 211.8, 211.9, 209.9 | 105, 107, 105 | 30.1, 35.0, 31.5 |
| **waits up to 3 ms for the query's packet** | 202.9, 205.2, 204.6 | 98, 99, 98 | 32.7, 35.9, 31.7 |
| no hint | 227.9, 228.0, 228.2 | 94, 95, 94 | 31.8, 34.6, 29.1 |

So it waits, which costs an acknowledgement about a millisecond. It does so only while the worker is being queried.

Two smaller savings. A delta carries half of its digest, as the replica works out the whole and the ledger's must match that. And a series' level moves by an eighth of each difference once it has had ten values, and not by a quarter.

## What is left

At the small scale, with the hint:

| KB/s | now | its floor |
| --- | --- | --- |
| TCP/IP headers | 98 | A batch needs two copies and their two replies, and a commit and its reply: 31 at 100 batches a second and 52 B a segment. The rest is the ledger's ticks, the queries' refreshes and bare acknowledgements. |
| copies | 53 | Two copies of 19,600 readings, at the 8.3 to 9.6 bits of entropy that their values have by the time of day: 41 to 47. |
| the ledger and its feed | 32 | A batch's 16 B digest must reach the leader, two followers and three replicas: 10. |
| queries | 16 | |

Headers are now half of all. Fewer, later ticks would lower them, and each millisecond is paid by every request.
