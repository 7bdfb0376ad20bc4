# Sealing: a ledger that forgets old batches

Every voter and gateway kept about 290 B for each batch, for as long as its table retained it. Thirty-five days at the full scale are 3 billion batches, so that is most of a terabyte on every gateway,
all of which a voter with an empty disk must be sent. A restart also grew from 0.4 to 2.5 s over 42 days of a small run.

## Who reads an old record

| reader | needs | now gets it from |
| --- | --- | --- |
| a commit | whether the identity is taken | a filter in the ledger; if that says yes, the manifest |
| a replay, and `GET` of a batch | its snapshot, digest and attempt | the manifest |
| a listing | all of the entry | the manifest |
| a replica that is being filled | all of the entry | the manifest |
| `as_of`, and the `missing` of a partial answer | a shard's batches and rows at any snapshot | a timeline in the ledger |
| pruning | each shard's times and keys | the shard's status, as before |
| a cache that asks what has changed | the times of a span's batches | the epoch's times, which are wider and so safe |

An *epoch* is about 8,192 consecutive batches of one shard, and its *manifest* is the list of their entries. It goes by count and not by time, so no clock is involved, an idle table makes no tiny epochs,
and a batch that is 48 hours late is simply in a later one.

## Where the records go

**In the segments' own lists** was the first plan, since those have all of an entry but its seq. Three things spoke against it. Replicas cut and merge segments independently, so an epoch lies across segments differently on each,
and a digest could be checked only by reading them all. A rewrite drops expired batches, which would change the digest. And the segments of an existing cluster have no seqs, so every one would have to be written again before anything could be sealed.

**In a file of its own for each epoch**, which never changes, is what was built. It costs a worker about 20 B a batch, 16 of them the batch's digest: 0.7% of a batch of 2,000 readings, and 7% of one of 200.
In return the store needs to know nothing of epochs. A replica that is behind the seal reads a manifest, hands its entries to the store as the feed would have, and repair and shipping do the rest as they always did.
A ledger of 0.1 is sealed by the ordinary path, since manifests are made from the ledger's records. The first plan was not built, so there is no measurement of it.

## The rule

1. **Close.** The leader lists a shard's oldest open batches, and commits their count, digest and timeline. From then on a holder that lacks the manifest is not whole: `healthy` is false, and no leaving replica is released.
2. **Prove.** Each holder fetches the manifest from the nearest replica of the ledger, checks it against the digest and syncs it. Asked by the leader, it reads the file back and computes the digest again.
3. **Seal**, once every holder has proved it, apart from those that have been silent for `replace_after_ms`, and at least a write quorum of the replicas has. A holder that answers but cannot write holds sealing up, since it may have rows.

A holder need not have the *rows*. The manifest is what tells it which it lacks, so a lost batch does not stop the sealing of all that follow.

With one step instead of two, a holder could vouch, lose its disk, and be called healthy again before the seal arrived; and so could the next, since a command may be delayed for any time. The model finds that in nine steps.

"No fewer copies than the batch has" cannot hold for a dead replica's copy and also let sealing go on without it. So a dead replica's copies are not counted on. If it is the only one to survive, and died before an epoch was closed,
its copies of that epoch's batches cannot be told from uncommitted ones. That takes two more disks lost while the cluster is not healthy, which is outside the fault model.

### Counted once

The filter is lossy and is built in the background, so replicas do not agree on it and no rule may read it. Instead the gateway looks the identity up, in its records, its filter and if need be the manifests,
and the commit says through which snapshot it has *checked*. The ledger answers for all later batches from its records, and sends the commit back if one of them has been sealed meanwhile.
A first version sent the gateway's own snapshot, which is two or three bytes that differ in every commit. It now claims only the end of the newest epoch that it knows to be closed, which the connection's header compression
leaves out. A commit is sent back only if an epoch was both closed and sealed while it was on its way.

## Identities

An exact set cannot meet the budget: a random 64-bit seq is 8 B before it says whose it is or where. So the ledger keeps a superset, and a hit is settled by the partition. A false hit costs a round trip,
or a 503 while that partition is out of reach; at the full scale about four pairs of blocks clash in 35 days, which touches two batches in a million.

| layout | why not |
| --- | --- |
| a filter for each epoch | each commit would ask 370,000 of them |
| a key for each producer, with its runs of seqs | about 20 B a producer, and a producer with arbitrary seqs has a value that grows for ever and is written at every seal |
| a key for each block | about 25 B in the tree, so three times the budget for arbitrary seqs |
| pages of blocks, written in place | an epoch of arbitrary seqs touches 8,192 pages |
| **pages, and waiting blocks that a cursor folds in** | built |

The first four were rejected by this arithmetic and not built. A block is a 40-bit hash of the producer and of the seq's high bits, the runs of its low ten bits, a partition and a span of snapshots.
The span only has to lead to a few manifests, so each page rounds its spans outwards to about seven bits. For a scattered table a block says "several partitions", and a replay asks them all.

## The timeline

The design that this began from kept only a count and a digest for an epoch. But a partial answer `as_of` a snapshot within an epoch must say how many batches and rows it lacks, just when the partition with the manifest is out of reach,
and the fault checker asks exactly that. Either the promise or the budget had to bend, and the budget had room: each batch's distance in snapshots, its rows and the second of its newest row are entropy-coded.
It is most of what a counted batch costs, and the cost depends on the producer. One whose batches vary in size by thousands of rows pays a byte more. It also leaves `as_of` and pruning local and synchronous.

## The index

The restart grew because fjall replays its journal, which it rotates at 64 MB and no sooner. That journal alone is three times the budget for a day's ledger. Raft's log already is a write-ahead log,
so the index is now fjall's own tree, `lsm-tree`, used directly: a checkpoint flushes it, and a restart reads only its list of tables. fjall is still linked, to read the index of 0.1 once.

A first version left each table's Bloom filter in one block. Once that outgrew a shard of the cache, every miss read and hashed all of it, which was a third of the CPU of sealing. Filters and indexes are now partitioned.

## Giving up

A *loss* is a list of spans and single batches in its table's entry in the catalog. So every cache that compares tables is void, workers hear of it as they hear of a floor, and answers can name it. Records, manifests and tallies stay as they are, and readers subtract.
A worker's summaries of that shard begin again. A segment that lists a lost batch, even a sound one from a backup, is written anew before the shard answers.
Nothing is called lost until every holder has said that it has no copy. The identities are free again, so a producer that still has the batches can send them.

A [removal](removals.md) goes the same way: it is a later record that readers take off the earlier ones, and no manifest or digest has to change. But it does not live in the catalog, and is sealed in its turn.

## Measured

[The figures](past-runs.md#a-sealed-ledger) are in the document on performance. After a day of the deep scale a voter's ledger takes 6 to 7 MB, where it took 131 to 136.

**The aim of 1 B for a counted batch is missed, at 1.19.** Its identity takes 0.02 B. The timeline takes 1.13, which is the entropy of what it holds: 4.7 bits for a number of rows that varies by chance, and 4.1 for the distance in snapshots.
Only a weaker promise about partial answers would lower that. A million producers with eight batches each pay 0.9 B more for their blocks, and 0.7 for the tree's own slack.

Arbitrary seqs keep their 8 B, and pay in writes: folding wrote 1.3 KB to disk for each batch, and took 17 µs. At a thousand batches a second that is 1.3 MB/s.

## Not done

- A listing, like a replay, now needs the partitions of the sealed epochs that it covers.
- A manifest that is lost on every holder while the rows survive leaves queries right, but its batches cannot be listed or replayed, and the cluster is not `healthy` until they expire or are given up.
  Segments know all of an entry but its seq, so a holder could be taught to rebuild the manifest. A cluster of one has only one copy.
- After a loss, `as_of` an earlier snapshot that held a lost batch is refused whatever the question.
- Losses are tested by stories, and not by the simulation.
- A worker keeps about 200 B of memory and one file for each of its epochs.
