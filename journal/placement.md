# Which partition a batch goes to

**The problem.** A group whose rows lie in one partition is finished there and travels as a few numbers; one that lies in eight
sends eight sketches. So a `cluster_by` value should stay whole. A producer should never move, since the meters that it reports on
would then be in two places for as long as their rows are kept. And no node may hold more than 1.5 times the mean, though one
district has 35% of the rows. All this must be decided at each producer's first batch, when nobody knows what any value will
weigh, and by three gateways that have 256 first batches under way.

## Packed against hashed

Commit `352db3a` (the first version) hashes the producer's name: no state, no round trip, and every district in every partition.
To compare like with like, both columns below come from one build, with only the choice of partition changed back.
`tallyfold bench --scale small --seed 1 --phases first`, one run each, all bytes until the answer:

| first asking | hashed | packed |
| --- | --- | --- |
| Q1, one district | 20.7 KB | 0.9 KB |
| Q1h, the hot district | 22.7 KB | 7.1 KB |
| Q2, by district | 67.8 KB | 5.3 KB |
| Q3, by district and hour | 1,360 KB | 32.6 KB |
| Q4, the same without sketches | 75.0 KB | 23.4 KB |
| Q5, ad hoc | 54.4 KB | 4.7 KB |
| Q6, by meter | 1,220 KB | 1,240 KB |
| Q7, by feeder | 393 KB | 396 KB |
| Q8, exact distinct meters | 3.3 KB | 2.8 KB |
| the fullest node, in means | 1.18 | 1.12 |

Packed Q1 was lucky: the district lay on the gateway's own node. Meters and feeders gain nothing, as either way they lie within one
producer. What packing costs: a round trip to the ledger at a producer's first batch with a value, a record of each such *stream* on
every replica of the ledger (at most 65,536 a table), and that a question about one district is scanned by one node instead of eight.

## Who decides

| option | why not |
| --- | --- |
| a hash of the value | the hot district would make one partition 2.8 means by itself, and nothing keeps two large ones apart |
| each gateway, from its replica of the ledger | the replicas lag, so two gateways would give one new district two homes |
| a list of partitions for each value, and a hash of the producer among them | whenever a list grows, some of its producers move |
| **the ledger's state machine, for each stream** | |

These were argued, not built. The state machine already orders everything and sees every commit's rows, so it needs no clock and no
statistics of its own. Its rules are plain functions ([`rules/homes`](../crates/ledger/src/rules/homes/mod.rs)), and the tests play
each skew through them. A batch that a failure sends elsewhere leaves the home as it was.

## What the rules do

| traffic | outcome |
| --- | --- |
| 2,000 producers, 8 partitions, 20 orders of arrival | district 0 in 3 to 5 partitions; district 1 (one mean by itself) split in 4 orders; no other; nobody moves; fullest 1.03 to 1.34 |
| 20,000 producers, 200 partitions | 23 districts split, 21 of them among the 26 that exceed a mean; nobody moves; loads 0.60 to 1.39 |
| the same 2,000, arriving sorted by district | 3 split; even to 1% |
| no `cluster_by`, or 1, 3, 9 or 2,000 values | fullest at most 1.12; nobody moves |
| the hot spot moves to another district, three times | nobody moves |
| 1, 3 or 9 producers on 8 partitions, 800 batches | each that is too heavy is dealt over several; fullest 1.18 |

## Wrong guesses

- **A slack of 1.35 means and one standard deviation would keep district 1 whole.** It was split in 15 of 20 orders, and yet the loads ended near 1.07. It happened among the
  first arrivals, when a partition is ahead by luck alone. The slack is now 1.25 means and 2.5 standard deviations of that luck.
- **A producer that changes its value can simply keep its partition.** Its old stream's weight then counted twice for a while, and the
  review moved 81 producers to mend an imbalance that was not there. The new stream now takes over the old one's weight.

## Left out

- A batch with several values counts as having none: its producer sticks, but is not packed.
- A producer whose every batch has a new value pays the round trip every time.
- Stored rows never move, so a new partition gets its share of new rows only.
- A lone producer's first 16 batches, and those under way by then, go to one partition. It takes a hundred or so to even that out.
