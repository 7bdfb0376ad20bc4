# One dictionary of series

**The problem.** A copy was a delta against its producer's *context*, which was unpacked and repacked for every batch. So a context forgot a series after 12 absences, and was dropped beyond 65,536.
A block sought its series in its first 8,192 rows. A Kafka topic that is keyed by meter, with 100,000 meters in a partition and 2,000 in a batch, defeated both:
a reading took 8.7 B in each copy and 9.0 B of disk, where a collector's took 1.1 and 1.4.

## What was built

- [A dictionary](../crates/codec/src/series/dictionary.rs) packs a series' labels into as few words as their values need. A meter's id, district, feeder and tariff are one word, so a row is matched by one comparison with the next entry, or else by one probe. It takes 16 B a series.
- The series that one batch was the first to bring are a [page](../crates/codec/src/series/pages.rs), named by its hash. All replicas get all pages and store them. Each numbers them as it likes.
- One sender's deltas for a shard are one [stream](../crates/codec/src/delta/mod.rs), which holds the order of the series and their predictions, whichever producer sent them. A stream mentions a page by its name, and needs no labels to be decoded.
  When a producer moves, the new stream takes the predictions over from the old one, which all replicas have.
- [One search](../crates/codec/src/series/search.rs) finds the labels for blocks and for deltas. It keeps all rows of the few keys whose hashes begin with enough zeros, so 8,192 rows show the repeats among any number.

## The options

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How do three senders agree on numbers? | They do not. Pages are named by content. | A range of numbers for each site needs an owner for each range, a rule for ranges of dead incarnations, and recovery of a torn range. A page is there or is not. |
| Whose are the predictions? | Each sender's stream has its own. | One set for the shard. A gateway is no replica and never sees the others' batches, so behind a load balancer its predictions would always be stale. |
| How do the tables reach the receiver? | Both sides count, so a stream has one order. | Sending them lets deltas of different producers pass each other, but costs 20 KB or more for each stream and change. A stream for each receiver isolates a sick one, but codes everything twice. |
| Do the log and the tiles hold the dictionary's numbers? | No. Each record and each block stands alone. | Then one flaw in the dictionary would cost all rows of a shard, and shipping, parity, quarantine and backups would each need the dictionary too. Now it can be deleted at any time. The price is in [tiles-of-topics.md](tiles-of-topics.md). |
| Does it replace the key dictionaries of queries? | No. | They must know when each key expires and be exact at every snapshot, and this one may forget. They read tiles by series, so they gain from a topic's tiles all the same. |

## Which series a row has

Bytes a reading in a delta, with lognormal values, which take 1.05 by themselves (`cargo run --release --workspace --example shapes`):

| batches | whole copy | delta | what codes the order |
| --- | --- | --- | --- |
| 2,000 meters in their usual order, 2% missing | 5.12 | 1.06 | a link from each series to the next |
| the same, shuffled | 5.37 | 2.42 | a place among the batch's pages |
| a topic in which each meter has its moment; times in ms | 9.00 | 2.96 | the distance from the row before, as the first round numbered them |
| the same with whole quarter hours | 8.14 | 2.36 | |
| a topic in a new random order each round; times in ms | 9.01 | 3.73 | a place among the pages |
| | | 3.57 | a rank among the series that are still due |

The last shape is the benchmark's. Its order takes 15.2 bits, its times 4.8 and its values 8.4, so **no coder can reach 3.5 B there**, except on real values.

On three nodes, with Swiss values, the topic with times in ms takes 2.87 B a copy where it took 8.91, and with whole quarter hours 2.28 where it took 8.04.

## What went wrong on the way

- **A replica that had lost its stream was sent whole copies** until the sender began another, and new streams were rationed. A dead replica used the ration up. Now errors end no stream, only a replica's own word does, and meanwhile it is sent each delta alone, without predictions.
- **A restarted replica waited 300 ms for a stream that it had forgotten**, and so fetched the batch by repair. It now waits 10 ms unless the stream's first delta has arrived.
- **All waiting deltas were woken by each one that was decoded.** In a backfill that was about a seventh of all CPU. Only the next is woken now.
- **A full dictionary was a cliff.** With 32 MB, three gateways' pages of one topic filled it. Nearly every batch has a meter that was missing so far, so nearly all went whole: 8.4 B.
  The budget is now the 80 MB that three caches had, and its last eighth is kept for batches whose series are mostly known.
- **A full gateway told the replicas nothing.** At the full scale the history of 40 million meters passes through the gateways, so each producer spelled its series only in its first live batch, and a minute's copies took 2.63 B where they had taken 1.15.
  A gateway without room now sends each producer's first batch with its page, and forgets it. A worker keeps half of its budget for the shards that it holds.
  On 24 nodes with 1 GiB each, that took a copy from 1.81 B to 1.33. One run of 30 s on 600 nodes then gave 1.30 B a copy, and 3.78 B a reading in all. The machine was so overloaded that 8% of the writes were never sent, so it does not count.
  That is still above the old 1.15. Such a page brings no predictions, and a series' first values cost about 0.07 B more. The rest is not explained, and no longer run has shown whether it fades.
- **The guess of the labels was given up after 65,536 rows without a repeat**, which is within a topic's first round. A sender then took three rounds to become cheap. The guess now lasts while some column has hardly repeated.
- **A skewed column passed for series.** A status that is mostly the same is in a steady order. No series may now have an eighth of the rows.

## Erasure

An erasure empties the dictionary and begins a new *generation*, which a stream names when it opens. Without that a gateway, which hears of no erasure, would send an erased name again as part of a page that a replica asked for.
The late retry of an erased batch can still bring its labels. Its copy is never committed, and a dictionary to which such a copy has brought a page is emptied when the copy is collected.
That list is in memory, so a crash in between leaves the labels until the dictionary is next emptied. That is at most 30 days of a node's running, or [until that batch would have expired](bugs/store/expired-labels-stay-in-the-dictionary.md).

## What it costs

A series takes about 45 B on a replica, where a context took 6, and 20 more for each further measure. So a gateway that sends all copies itself remembers 1.7 million series in the default memory, where it remembered 5 million.
Workers that take their own producers' batches hold one shard's series each.
