# Homes for five million producers

**The problem.** The ledger kept a [home](placement.md) for each stream, and forgot the lightest beyond 65,536. A forgotten producer claimed another partition, so its meters lay in two.
With 150,000 producers the top meters moved 315 KB. A record for each of five million would put about 150 MB into every checkpoint.

Without a record, a producer's home must be a function of its name and value. That function must be final before 1% of the producers have sent anything, since each later change moves some that have rows.
And to keep a district in few partitions, it must know what the district will weigh.

## Options

Only the last was built.

| option | |
| --- | --- |
| A hash of the producer. | Nobody moves, but every district is in every partition: 13 to 40 times the bytes for stats by district. |
| Slots that begin whole and split when they are heavy. | Each split moves half of the producers that have come. The hot district needs 117 partitions, so nearly all of it would move. |
| A record for each producer in the ledger's index on disk. | Right in any order, but a read from disk for each batch, and state that grows without end. |
| A Bloom filter of those that came before a split. | Still over a byte for each producer in every checkpoint. |
| **The first 32,768 streams keep homes of their own, and are the sample by which slots are laid out for all others.** | |

So a table with fewer streams, as in the main benchmark, goes by the same rules as before. Those have one thing that slots cannot give: a producer that changes its value stays where it is.

## What it came to

`five_million_producers` in [`fleet_tests.rs`](../crates/ledger/src/rules/homes/fleet_tests.rs) plays three batches of each of 5,000,000 producers through the rules, on 333 partitions in three regions. No node runs.
A group is a district's part in one partition.

| arrival | producers that moved | fullest, in means | groups | state, MB |
| --- | --- | --- | --- | --- |
| 100 skewed districts in no order, three seeds | 0.00% | 1.26, 1.21, 1.38 | 1,232 to 1,254 | 1.24 |
| the same in one region | 0.00% | 1.33 | 767 | 0.94 |
| district by district, the largest first | 0.00% | 1.02 | 33,300 | 2.15 |
| the smallest first | 0.00% | 1.02 | 32,598 | 1.82 |
| 1,000 equal values | 0.00% | 1.33 | 5,988 | 1.60 |
| the same, value by value | 0.00% | 1.06 | 54,178 | 2.43 |
| a value for each producer | 0.00% | 1.30 | 5,000,000 | 2.34 |

A batch takes the rules 1.8 to 2.6 µs on a busy machine, and took 9 in the last run.

On 18 processes with 150,000 producers ([`many-producers.py`](../tests/promises/benchmarks/many-producers.py), one run each):

| bytes moved | 7237ef64 | with pools |
| --- | --- | --- |
| the top meters | 314,901 | 3,337 |
| distinct meters | 136,974 | 535 |
| stats by feeder | 1,209,214 | 431,637 |

The small benchmark moved 198 KB/s against 207, with the same bytes of copies. Those are single runs of 20 s on an overloaded machine, and neither counted.

## What it costs

- **A fleet that first arrives district by district loses its packing.** While a district has all the traffic, nothing says when it will end, so it is spread over the whole region. Meters stay whole and the partitions even.
  Going by the last district's size would pack equal districts, but by arithmetic moves a quarter of the fleet if the largest comes last.
- A pooled producer that changes its value, or enters in another region, gets another home. So does one that enters in another site of a region with more than three.
- A pool is named by 12 bits of its value's hash. An erasure drops the pools of erased values. If the table has values that the ledger does not list, a pool that has lately had rows stays until a later erasure.

## Traps

- One roaming meter gives a batch two districts, and such a batch used to count as having none. Its producer would have gone to another pool, with all its meters. The pool now goes by the value of most rows.
- A review that counted slots as senders would end long before each producer has sent once, and take districts that report in turn for hot spots. A sketch of 256 hashes counts the producers.
- A commit does not say where its batch entered. Looking for its slot only among the sites of its partition missed the batches that a busy site had spilled, and 14% of the producers were moved to feed partitions that were not starved.
- The index of the layout was first kept by the layout's version. Two changes in one entry of the log have the same version, so replicas could have differed.

## Other state for each producer

| where | bound |
| --- | --- |
| a worker's memory of homes and last numbers | 16 MiB, or 30,000 producers; a national worker has 5,000 |
| visiting keys; the homes of pooled batches under way | 16 MiB; 4 MiB |
| the timetable | only producers that wait, or were just answered |
| a shard's dictionary of series | a 4-byte hash of each producer that brought series; it goes with the dictionary |
| offsets | 65,536 a table; only producers that ask for one have one |
| the identity filter | a block on disk for each producer, which exactly-once saving needs |
