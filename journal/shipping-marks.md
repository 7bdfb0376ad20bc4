# A new replica takes a peer's marks

**The problem.** [Segments and summaries were shipped](shipping-files.md), but a keyed shard's [list of superseded rows](superseded-rows.md) was worked out again from nothing, on one thread.
That took 1,700 to 7,000 ns a row, where the files take 80. By arithmetic 35 days took 17 hours or more, and the replica slowed the writers meanwhile.

The floor is the list's size: 2% of the rows at about 10 B, which is a tenth of the segments.

## The options

| option | verdict |
| --- | --- |
| Put each segment's marks into its file. | Corrections strike old segments for ever, so the files would never be final. |
| Ship the list before the segments, like the summaries. | A receiver with a long backlog has not heard of the list's snapshots yet. If the ledger then forgot those, nothing would quarantine the list. The resolver would also be left all that is saved during the repair. |
| Ship the holder's last checkpoint. | It may be 16 blocks old. |
| Let the holder keep a transfer's pages under a lease. | It needs state, and an erasure must break it. Passes that fetch only the replaced pages need none. |
| Compare the digests of two holders. | Replicas cut their pages at different moments, so each would have to decode its whole list, at one snapshot. Not built. |
| **After the segments, take a manifest of the holder's list as it is now, and then its pages.** | [Chosen](../crates/store/src/shipping/marks.rs). The receiver goes on as after a restart. |

The resolver is paused from the moment that a peer is known to be far ahead, for as long as the repair brings something. The replica then applies no backpressure, and waits for no proofs.
The same happens after damage to the list and on an old disk, whenever it spares a 32nd of the shard's rows. Before version 12, and after a give-up, each replica resolves as before.

A list is taken only if the receiver might have written it itself:

| the receiver must have | or else |
| --- | --- |
| heard of the list's last snapshot | the ledger might give that snapshot out again. The holder asks the ledger first, for the same reason. |
| the holder's erasure and watermark, or later ones | it would count rows that the holder has passed over. |
| the same losses | the list has or lacks batches that were given up. |
| reported no erasure that the list has yet to have | erased keys would return to its disk. Its report is lowered before the first page arrives. |

**What we give up:** rows are verified against the ledger's digests, but marks only against their own checksums. A mark that the holder's memory has falsified now spreads to a new replica.

## Figures

`benchmarks/refill-rebuilds-corrections.py`, with three nodes on five cores of a busy machine. CPU is all that the worker takes until the cluster is healthy, its start and the live load included.

| rows | before: s until healthy (ns a row) | after, in two runs |
| --- | --- | --- |
| 1.2 million, at rest | | 18.2 (14,854), before the two mends below; 0.7 (230) |
| 12 million, at rest | 84 (7,029); 57 (4,781) | 1.8 (87); 1.7 (88) |
| 3.9 million, under load | | 1.4 (179), which misses the mark of 160; 1.2 (129) |
| 37 million, under load | 56 (1,724) | 5.2 (99); 5.6 (98) |

Ten times the rows take five times as long, since a start costs the same. The writes' p99 during the large refill was 165 ms, and is 84 to 97.
By arithmetic, 35 days take the 11 minutes of their segments at the set rate, and a tenth more for the marks. That was not run. The runs did not alternate, since the machine had no time for that.

## Wrong guesses

- **The resolver won the race.** At 1.2 million rows the first segment arrived before the resolver had woken, so nothing said that it was behind, and its first step could not be interrupted. That refill took 18 s. A resolver that is far behind now leaves 300 ms before its first step.
- **We took the slow rebuild for the price of its searches.** It was 750 µs a correction. All series that first came from one block joined one cohort, so each key had the batches of all its 100 producers as candidates. That also held for every later correction on a replica that had been restarted or refilled. A block's batches now keep their cohorts apart. The dashboards' p99 after a refill then fell from 1,231 ms to 458, in one run each. A rebuild from nothing was not timed again.

## Tests

The store's random histories let two replicas take each other's lists, amid erasures, expiry, give-ups, new columns, wiped disks and flipped bits, and compare every read with the plain model. Seeds from 62,000,000 of the simulation kill and cut at each step, beside `ALTER TABLE` and a lasting view.
Four tests each withhold one piece of news from the receiver, and others flip every byte of a manifest and forge the messages. No error was planted in the code, and only two seeds of the simulation were run.

**Left.** A refilled replica's caches are cold, as after a restart, and its first queries take over half a second. A step over a full segment holds up a shipment to its replica until it ends.
