# Kafka: exactly once, with the offsets in the ledger

**The problem.** A batch's identity makes a *retry* safe. A consumer that is restarted does not retry: it reads the same records again and cuts them elsewhere,
so its batches have other rows. The same goes for one that wakes from a pause beside its successor.

## Where the offset lives

Only the last was built. The others fail on a case that can be named, so there was nothing to measure.

| option | why not |
| --- | --- |
| commit offsets to Kafka after saving | A crash between the two doubles a batch. |
| fixed cuts, with the first offset as the seq | The last, short batch of a quiet partition must either wait for ever or take the identity of a longer one. |
| write the planned cut to Kafka first, then save it, as ClickHouse's connector does with Keeper | It is right, but takes a second store and two more round trips for each batch, and the state no longer goes with the table through a drop or a backup. |
| a chain of identities: each batch's seq is the end of the one before | It needs no change to the cluster, and rivals clash on the seq. But identities expire with their batches. A partition that is idle for longer than the retention forgets its place, and a paused consumer finds the old link free. To find the chain's end is a listing of sealed epochs, which needs their partitions. |
| **an offset for each producer in the ledger, compared and swapped by the commit** | chosen |

The offset is one entry for each partition in the ledger's state, however many batches there have been. It depends on no batch, so retention, sealing and removals cannot touch it.
Nothing has to be fenced: a stale consumer is refused because its batch begins in the wrong place. A commit without the clause is the same command in the log as before.
The clause is part of the HTTP interface, since a file or any other log has the same problem.

The seq is the offset *after* the batch, and the producer is the topic and partition. So seqs rise, which is what a worker's shortcut for replays expects, and a topic that is keyed by meter keeps each meter with one home.
Seqs thousands apart make each batch a block of its own in the [identity filter](sealing.md#identities), as arbitrary seqs do. That is why a batch gathers for a second by default.

## Dead letters

They need a second table, and one commit writes one table.

- *One batch for each run of good or bad records, all on one offset,* is atomic. But with one bad record in a hundred a partition would save a hundred rows for each round trip.
- *A transaction* is atomic too. It goes through the ledger's memory of the last 1,024 changes, which a few hundred partitions would turn over in seconds, and HTTP has none.
- *Dead letters first, under an offset of their own,* was built. Both tables get each record once as long as all consumers agree on which records are bad.

They disagree only across an `ALTER TABLE`. A record that has *become* bad, below the dead letters' offset, would be in neither table. So that offset's name has a hash of the columns,
and the worst case was thought to be a dead letter too many. [It was not](bugs/tools/kafka-dead-letter-lost.md), and both tables are now written in one transaction.

For the same reason a record must be bad or good by itself. Records are joined into one body for speed, and there an open quote in one CSV record closes in the next, giving one valid row.
The decoder compares the number of rows with the number of records, and its test tries every length of batch.

## The library

| | why not |
| --- | --- |
| `rdkafka` (librdkafka) | The most proven. Its TLS and SCRAM need OpenSSL: either the system's headers, or a vendored build that needs Perl. The README promises Rust and a C compiler. |
| `rskafka` | Small and pure Rust, but it knows nothing of transactions, and so would save aborted records. |
| `kafka-protocol` | Only the messages. Leaders, sessions, SCRAM and aborted transactions would be ours to write. |
| **`krafka`** | chosen: pure Rust on the rustls and ring that we have, with `read_committed` and every compression |

It took 73 s of the 5,450 that a release build's units took together on a busy machine. It is young and has one author, and it is tested upstream only with Kafka 3.9 and later. So little is left to it: no groups, no commits and no resets.
The reader checks that offsets never go back, and the tests produce with librdkafka. Two of its habits would have been silent errors here. It rewinds by itself when a log is truncated, and it carries on at the old offset when a topic is made again.
The second is why a producer's name has part of the topic's id.

It is used by two files, `topic.rs` and `reader.rs`, apart from its types for a record and a login.

## Measured

`throughput.py PARTITIONS 200000 30`: readings as JSON of about 130 B, one broker, one consumer and six nodes. These are single runs on one machine with five times more work than cores, so the rates are floors.

| partitions | the lag at 200,000 a second, at most | a backlog is saved at | the consumer's CPU a reading | its memory, live and on the backlog |
| --- | --- | --- | --- | --- |
| 1 | 386,000 | 312,000 a second | 1.6 µs | 271 MB, 512 MB |
| 8 | 163,000 | 443,000 a second | 1.4 µs | 211 MB, 551 MB |
| 64 | 85,000 | 426,000 a second | 1.6 µs | 238 MB, 462 MB |

A second's lag is the gathering of a batch. Each run saved its last reading within 0.7 s of its being produced, and counted every one.

The fault test fails within seconds if the ledger takes a batch that begins below the offset. When a broker is frozen, and not killed, *all* partitions wait for up to 10 s,
since the library fetches from all brokers in one round.

## Records as they come

A mapped or enveloped JSON record is rewritten as the lines of a batch, and Avro is decoded by `arrow-avro` and conformed as an Arrow batch is. So the rules for values are still a batch's, and plain JSON takes the old path.
`apache-avro` would have changed the features of Arrow's libraries. Neither new path was timed.

- Avro has no lengths, so a value that is cut short would go on in the next record. Each record must be exactly one value.
- Only the registry's own code for an unknown id makes a record bad. An outage is waited for, and any other refusal stops the consumer: a wrong address must not turn a topic into dead letters.
- A record none of whose fields fills a column is bad. Otherwise a wrong `--root` with `--ignore-extra-fields` would save rows of NULL.
- Keyed tables needed no change. A tombstone deletes nothing, since a table may have only 1,024 removals waiting.

krafka throws away what it has no space to unpack, and fetched 44 MB of a topic of 13. A poll now fetches 4 MiB from all brokers together, with space for that at 8 bytes a record, and stays under one and a half times the topic.
It also hides a broker's refusal to serve a partition, so the consumer warns of one that lags at one offset for 15 s.

`rdkafka` was weighed again, on paper. It has neither fault, but still needs OpenSSL's headers or Perl for TLS and SCRAM. Both faults took a few lines, and the lock file holds krafka still, so it stays.
