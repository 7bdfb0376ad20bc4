# Fewer packets, wake-ups and syncs for a batch

**The problem.** At the full scale a batch of 2,000 readings took 10.6 ms of CPU, 13 packets, and 1.36 KB beyond its values' entropy in two copies. Coding, checking and folding its rows take under a third of that CPU.

## What came back from `7c508f85`

| piece | under version 11 |
| --- | --- |
| [One code for a packet](fixed-cost-of-a-batch.md) | A connection to a node that knows no later version keeps the former frames, whose bytes a test pins to that release's. No frame outlasts its connection, so two new nodes need not wait for `finalize`. |
| The model of values, corrections as exceptions, and [streams that outlast an overtaken opening](bugs/saving/overtaken-opening-ends-a-stream.md) | Copies travel whole, at about five times the bytes. Keeping the former model as well would have frozen 2,000 lines. |
| Batches gather for a page, [in a new way](bugs/ledger/gathered-news-lingers-too.md) | They do not gather. |
| One router for HTTP | The same. |

Three things stayed out. The splitter of plain NDJSON is a second parser, and no part of this load. A zone map's first time as a distance changes stored records, and had shown no gain. The short runs of a topic's tiles belong to the store's format.

Each delta used to walk all the streams of its shard three times: for their memory, for their turns, and for a donor. With a stream from each of hundreds of nodes that took 1.1 cores at the full scale.
[Memory and turns](../crates/ingest/src/dictionaries/streams.rs) now follow each stream's own changes, and a donor is sought only for a page that the stream has never had.

## What a batch did on its workers

These counts are for one batch of the slice, which is `bench --scale full --nodes 60 --collectors 2000 --ad-hoc-per-minute 0`. They come from five seconds of `perf record` with the tracepoints of system calls and switches, on all nodes but the gateways.
Three of those nodes vote. The later build was unoptimised and has both halves of this entry, but not yet the shared sync of a packet's copies.

| for a batch | `f42ef69f` | now | floor of this design |
| --- | --- | --- | --- |
| context switches | 62 | 53 | about 25 |
| of them in `epoll_wait`; in `fdatasync`; in `futex` | 30; 15; 13 | 23; 14; 11 | 10; 11; 4 |
| system calls | 136 | 115 | about 50 |
| syncs | 3.9 | 3.7 | 2.8 |
| packets of all nodes; without Raft's, which do not grow with the scale | 14.6; 12.2 | 13.2; 10.9 | 9 |
| KB/s of the ledger; of the feed | 22.0; 8.0 | 18.5; 5.2 | |
| all KB/s | 549 to 553 | 538, 540 | 410 is the entropy |

The floor has one wake-up for each packet and each sync, and four waits for the disk in each sync. The 10.9 packets are 4.3 for the copies, 3.0 for the replica that is queried, 3.1 for the other two, and 0.5 for other gateways' calls.

In a profile of `f42ef69f` the workers had 64% of the slice's CPU: 13 for waking and changing threads, 12 for folds, 7 each for the log and the intake, 6 for connections, 5 for HTTP and 4 for decoding. jemalloc had 8% of all.

## Each change

| change | what it spares | measured alone |
| --- | --- | --- |
| jemalloc trims a thread's cache by bytes, and not by the clock | A thread that slept between batches refilled its cache for each. | 6.09 to 5.82 µs a reading, in one pair of runs side by side with a threshold of 4 MiB. A node held 5 MB more, so it is 1 MiB. |
| A page is made when it can leave | about two of five pages | 8.0 to 5.2 KB/s of feed, with the new frames |
| Under a light, steady load a shard [looks for chores](../crates/store/src/lull.rs) at every fifth step | two changes of thread and a sync a second. Entries then wait up to two seconds for the disk, where they waited one. | no |
| The high-water mark's last write of a second takes its sync along | a change of thread and a timer a second | no |
| A connection for which nobody waits, and the look at memory, use the grid of rests | about four wake-ups a batch, and one a second at idle | no |
| A poll that no query's answer can carry leaves at once | a timer a page | no |
| The copies of one packet share a sync | The first used to start its own before the second was decoded. | no |
| A sound home is taken without a look at the other partitions | 1% at the full scale, by its profile | no |

The machine had a load of 60 to 90, and optimised builds were rationed, so the CPU of the whole was left to the runs of the full scale.

## Considered, and left

- **A log that is written with zeros beforehand** would spare each sync the inode's write, about 3% of the CPU. Recovery takes such bytes for damage, and so would the earlier release.
- **Acknowledging at once** where no reply is due, by `TCP_QUICKACK` of 2, would spare 1.6 timers a batch and cost 0.13 packets. By arithmetic the two are worth about the same.
- **A poll that waits for the worker's next commit** would spare 0.6 packets. A new catalog would wait as long.
- **A second poll that stands ready** would spare 0.9 packets, but the replica would have to remember each worker's cursor.
- **Keeping the predictions of a history that went through a gateway.** A series' second and third values cost about 0.4 bits more than later ones, and the search for their units 2% of the CPU. That is most of what separates a copy's 1.12 B from its entropy of 1.05 in a short run. It passes within three minutes.

By arithmetic the full scale now takes 1.22 times its floor by day and 1.25 by night, when the floor is lower. Of the excess by night, packets' headers are 0.14, copies 0.04, the ledger 0.045, and the feed and queries 0.025.

## The price of one code for a packet

In a starved run of `corrected` at the full scale, connections took 1.5 cores, while the ledger and the feed moved 1.4 MB/s. A byte that is guessed wrongly takes eleven decisions of the coder, where the former frames took three.
Guessing now ends once a body has saved less than an eighth past its first 128 bytes. At about 100 ns for such a byte at each end, that is where a share of the bytes and a share of the CPU weigh the same. Its gain was not measured.
