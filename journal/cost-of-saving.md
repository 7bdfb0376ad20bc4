# What it costs to save a reading, up to the log

**The problem.** At the deep scale a reading cost 2.3 to 3.9 µs of CPU over all nodes, depending on the length of the history, against a mark of 1 µs.
This entry is about all that happens before flush and compaction: HTTP, checking, the digest, the delta, the replicas, the log and the ledger.
Its share of the mark is 0.55 µs.

All figures come from a machine with two to six times as many busy threads as cores, so only neighbouring runs can be compared.

## Where the time went

One hour of `tallyfold bench --scale deep` with its data in memory, sampled by `perf` and split by
[`cpu-by-step`](../crates/workload/scripts/cpu-by-step):

| ns a reading, over all nodes | 54f7501 | faster coding, chained deltas | and no change of thread |
| --- | --- | --- | --- |
| replicas: from the delta to the whole copy | 478 | 110 | 101 |
| gateway: the delta | 166 | 66 | 63 |
| gateway: check, digest, whole copy | 91 | 35 | 32 |
| log appends | 45 | 39 | 31 |
| ledger | 33 | 42 | 25 |
| network | 78 | 86 | 68 |
| HTTP and intake | 92 | 86 | 81 |
| BLAKE3's rounds, threads and all else | 172 | 154 | 107 |
| **up to the log** | **1,155** | **618** | **508** |
| flush, compaction, rollups and the rest of the store | 915 | 867 | 855 |

The samples add up to 89% of what the benchmark counts. Scaled to that, the part up to the log went from 1.31 to 0.57 µs.
With its data on a disk, the benchmark itself gave 2.25 and 2.35 µs before and 1.48 and 1.50 after, in alternate runs.

Each step by itself, for batches of 2,000 rows, by `cargo run --release -p tallyfold-ingest --example saving`:

| ns a row, best of several runs | 54f7501 | now |
| --- | --- | --- |
| check Arrow; CSV; NDJSON | 27; 269; 764 | 10; 124; 447 |
| digest | 25 | 13 |
| encode a whole copy | 34 | 10 |
| encode a delta; decode it | 124; 99 | 44; 32 |
| the same, for meters in a new order each time | 318; 124 | 132; 101 |
| encode a producer's first delta | 230 | 75 |
| bytes of a delta: 2,000 rows; 200 rows | 2,290; 254 | 2,285; 248 |

At the small scale, run side by side, all bytes between nodes were 239.2 KB/s before and 238.2 after, of which copies were 92.6 and 92.0.

## Work that is no longer done

**A replica on the gateway's own node is handed the whole copy.** It decodes nothing and keeps no context. The promise that no wrong copy counts still
holds: the delta is coded from that very copy, and a commit needs a second replica, which checks the digest. A partition with one replica checks for itself, as before.

**A producer's deltas form a chain, whether or not they wait for each other.** The gateway used to hold a context back until a quorum had replied, so a batch
that came meanwhile began anew. That is four times the bytes and twice the time, and it left a context at each replica that nobody would ask for.
With 512 batches in flight a copy took 1.9 B a row instead of 1.25. Now the next delta is coded as soon as the last one is, and a replica
[waits briefly](../crates/ingest/src/dictionaries/turns.rs) for the one before it. The other way, to send each delta only once the last has been answered,
would hold a producer to one batch for each round trip, and was not built.

**A small batch stays on its thread.** Coding 2,000 rows now takes about 100 µs, and waking another thread for that added about half, in the kernel and in cold caches.
So [`Lane::Brief`](../crates/host/src/lib.rs) runs such a job on the async thread that has it. Only one thread at a time does so, and a job that has waited 5 ms
goes to the pool after all. That took the context switches from 15 a batch to 9. The risk is that queries wait behind batches again, which
[overload.md](overload.md) had cured. Under a backfill that triples a million readings a second on three nodes, Q1's p99 was 160, 119 and 93 ms without the lane,
and 107, 72 and 99 ms with it. The commit before 092c007 is the build without it.

**Integers are not written in a coding that will lose.** Bit packing was always written first, and then thrown away if runs won. And differences were tried on any
skewed column, three levels deep, since a few outliers widen the range and make unordered values look smooth. The [test](../crates/codec/src/survey.rs) now compares the
distance to a neighbour with the distance to the nearer end of the range.

**An Arrow column that has the table's own type is only looked at**, in the memory of the request's body. A time that equals the one before is not parsed again,
and a text body is checked for UTF-8 once.

## Work that is done faster

- A batch's slots are runs (`crates/codec/src/delta/slots.rs`), about forty of them for 2,000 rows, so labels and predictions move as slices.
- The [entropy coder](../crates/codec/src/delta/rans.rs) looks a symbol up where it used to search, multiplies where it used to divide, and no longer carries the low bits.
  That cost a byte or so for each batch. Writing a batch's one time as its distance from the last one saves six.
- BLAKE3 is fed aligned blocks of 32 KiB. Fed a column at a time, it spent a third of its time outside its SIMD lanes. The digest is the same, and a test now spells its layout out.

## Wrong guesses

- That columns which equal the last batch's could be passed through. With 2% of the readings missing, none ever does.
- That the gateway should keep the client's rows for the delta, to spare decoding its own copy (14 ns). The decoding is what lets the other replicas prove the local copy,
  and it lets a waiting batch take 10 KB instead of 100.
- That the figure of 165 ns a row for the delta told the story. Among the other work of a node, with cold caches, each step took up to twice as long as it does alone.

## What is left

The profile is flat: the largest function up to the log has 4% of it. The log still changes threads for each group of copies, and takes 5.2 B a row, of which 4 are labels
that the last record had too. NDJSON spends most of its time in `serde_json`. Tables without series go whole, and gain only from the checker, the digest and the integer codings.
