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
