# Finding an owner among tens of millions

## The problem

The full scale's history took 140 s to load with a key and corrections, against 27 without. The ledger's six replicas took 10.3 of the 21.9 cores in use, and a third of the machine was idle.
In the live run the three gateways took 11.8 cores, nearly all in the index and its cache. [The pages](key-pages.md) had three costs:

- A look-up read a page through the index, whose cache of 16 MiB also had to hold the tables' own indexes and filters. That took about 10 µs.
- The journal was a hash table in memory, of up to a 32nd of the node's. Every key of a claim missed the processor's cache in it several times, on the thread that applies the log.
- Once that table was full, a fold rewrote every page. So a replica wrote 165 B for a key at 10 million keys, and 750 B at 65 million.

## The floor

A key takes 4.3 B in order, and about 5.5 in a record of the journal. One read of 300 B from the kernel's cache takes under 1 µs. A structure that merges in tiers of four writes a key five or six times on its way to 250 million.

## Options

Only the last was built. The figures of the others are arithmetic.

| option | verdict |
| --- | --- |
| Pin the index's own indexes and filters | About 4 µs a look-up. The folds stay. |
| The whole directory in memory, at 4.3 B a key | 0.1 µs, but a gigabyte on every voter of the national fleet. |
| Tiers of pages inside the index | A look-up pays the index's price once for each tier. |
| Runs in files, as the only truth | The transfer, the spare copy, the scrubber and `migrate` would each need a second path. The fold would stay all the same, since a node must be able to go back to version 11. It would write about as much as the next, because of the spare copy. |
| **Runs in files, derived from the journal** | Chosen. |

## The design

The index keeps the truth, in its old format. But the journal is folded only once it has two changes for each key, or for an erasure, so growth alone never folds. Under version 11 it is folded at an eighth as before, since that release holds a whole journal in memory.

The newest 131,072 changes are a hash table. They then become a run in memory, so applying the log writes no file and cannot fail for a full disk. A sweep merges a run with all later ones once those have three times its keys.
A run's pages are found by a key's high bits. Runs of up to a fifth of the budget in keys have a Bloom filter, with each key's four bits in one word.

No run is ever needed. A restart uses those that are not ahead of its checkpoint. A page with a wrong checksum makes the replica throw away all runs of that table, and read the index again. The folder's name begins with that of the index, so release 0.5 deletes it if a node goes back.
An erasure's purge merges all runs into one, which has no trace of released keys, and deletes the others before it reports.

## Figures

At the full scale the three gateways took about a core each in the live run, where they had taken 3.6 to 4.2. That is mostly because [workers no longer ask](own-keys.md), so it is not this change's gain alone.
The history of `keyed` loaded in 65 s, in [one run](keys-at-the-full-scale.md). An older build had taken 99.

These are single runs of the test `large_directory`, **in the test profile on a busy machine**, so only the bytes and the memory can be trusted. They leave out Raft's log.

| keys | written for a key, B | to apply; with sweeps, µs | a claimed key; a new one, µs | most memory, MB | making all runs again, s |
| --- | --- | --- | --- | --- | --- |
| 10 million | 50 | 0.54; 1.29 | 2.8; 2.8 | 62 | 5.4 |
| 65 million | 58 | 0.58; 1.21 | 8.9; 11.6 | 75 | 41 |

So the bytes hardly grow any more, but the aims of 30 B and 2 µs are not met. A restart that finds its runs takes 0.1 s.

The larger run first stopped at a debug assertion of `lsm-tree` 3.1.10, "next level should be disjoint", and ran with that library's assertions off. By reading, an empty next level fails that assertion too, which would be harmless. That is not proven.

The tests compare the directory with a plain map. Five of them caught runs that were read in the wrong order, and one caught pages whose checksums were ignored.

## One pass for an expiry

An expiry read the directory once for each shard. One pass now lists the keys of all shards that are due, and spills all but the last two million to a file without a name. If the disk takes no more, the pass ends early and another goes on.
To hand each range of fingerprints to all shards at once would need no file, but each worker would scan its shard 125 times at the national scale. The gain was not measured.

## Not done

- A key still takes 50 to 58 B of writing.
- After damage, or a transfer that is not [by files](catching-up-by-files.md), the runs are made while look-ups and the log wait.
- The directory is on disk three times: in the index, in its spare copy and in the runs.
