# Keeping three copies

**The problem.** A batch is acknowledged on two copies, so the third is often missing; disks come back
empty, old or rotten; workers die, join and retire. Each of these could have a procedure of its own.

## One mechanism: the replica that lacks a batch fetches it

| option | a healthy cluster sends | mends |
| --- | --- | --- |
| the gateway retries the third copy until it lands | nothing | only missed copies, and only while that gateway lives |
| replicas compare hash trees | a root per partition and round | all of them, but cannot tell a committed copy from an abandoned one |
| **each worker follows the ledger and fetches what it lacks** | nothing | all of them |

The worker has to follow the ledger anyway, to know which copies count. So it already knows exactly what
it lacks, with the digest that each copy must have, and a new replica is only one that lacks everything.
It waits 100 ms before it fetches, and skips copies that are on their way to its disk: in the test of a
healthy cluster, with delays of 1 to 15 ms, repair sends 0 bytes.

A worker decodes and hashes every copy before it stores it, new or fetched. That costs 42 ns a row, and
means that no bug in a gateway or a peer can plant rows that the ledger did not name. Large gaps have since come to be
filled with [whole files](shipping-files.md), which are checked in another way.

Nothing is deleted on a timer. An uncommitted copy goes when the ledger has fenced its attempt. A
replaced replica stays in `leaving`, with its data, until all its successors have shown that they hold
everything; if it has the last copy of a batch, it is waited for.

## Who notices a dead worker

| option | idle cost | against it |
| --- | --- | --- |
| gossip | a message a node and period | a second membership beside the ledger's, and it does not say what a node lacks |
| heartbeats committed to the ledger | a record a node and period, sent on to every replica | at 1,000 nodes, one every 5 s is a fifth again of the ledger's whole load |
| the workers' polls of the ledger | nothing more | they go to many replicas, so the leader would have to gather them |
| **the ledger's leader asks every node, every 5 s** | one small call a node | the leader has a connection to every node |

Only the last was built. On the network in memory, which counts framing but not TCP/IP headers, all upkeep
takes 6 B/s a worker with 6 workers (the three gateways' share included) and 4 B/s with 600.

Detection can be this slow because nothing waits for it: a write goes on with two replicas, or moves to
another partition, by what its own gateway sees. The survey only decides about replacement, after a
minute. A new leader starts every count at zero, and a survey counts only if a quorum still follows the
leader after it. A wrong verdict costs copying and never data.

`GET /v1/cluster` does not use the leader's survey. A status 5 s old can call a partition whole whose
replica has just come back empty, and an operator would then stop the next node. So the gateway surveys
afresh, once for all who are waiting, and what it cannot find out counts as under-replicated.

## What went wrong

- **A fetch had one timeout, of 60 s**, sized for the largest batch on a slow link. One lost message
  then stalled a shard's repair for a minute; two stories with cut links found it. Timeouts now go
  2, 8, 60 s.
- **Only abandoned attempts were fenced.** A copy of a *committed* attempt that arrives late or twice,
  after the batch has settled into a segment, is garbage too, and stayed for ever. With doubled and late
  messages, 21 of 40 runs ended with such copies. A busy gateway now raises its floor every 50 s as well.

## Left out

- With no other worker in its site, a dead worker is not replaced, unless there is a fourth site.
- The last three workers cannot retire: the third copy would have nowhere to go.
- Shares are evened out by the number of partitions, not by their size.
