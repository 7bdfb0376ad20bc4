# Copies that carry only the news

**The problem.** Every batch goes to three workers. At the small scale that was 321 of the 502 KB/s that ingest sent, and at the full
scale's rate 29 MB/s, over the budget for everything. Yet of a reading's 5 bytes, nearly 4 said again which meter, feeder and tariff it was.

## What was built

A gateway and each replica keep the same small *precedent* (since replaced by [one dictionary of series](series-dictionary.md)) for each producer: the things that
it reports on, in their usual order, and a guess at each measure. A batch travels as its departures from that. The replica rebuilds the rows,
checks the digest, and stores them whole. If it lacks the precedent or the digest is wrong, it asks for the whole copy. Which columns
name a thing is found by trial on two batches of one producer, so no table has to declare it.

`tallyfold bench --phases ingest` on 24 nodes, one run each, against the first version (`352db3a`):

| | before | after |
| --- | --- | --- |
| small scale: all bytes a second | 502 KB | 274 KB |
| of which copies | 321 KB | 88 KB |
| each copy of a reading, with its message | 5.46 B | 1.50 B |
| the full scale's collectors: all bytes a second | 30.0 MB for 1.97M readings | 8.4 MB for 1.76M |
| each copy of a reading | 4.89 B | 1.44 B |

The last run had an hour of history and was measured 100 s after it began. The machine was overloaded by other work, so the run fell behind,
and its latencies and its 7.0 cores (3.2 before; settling segments is new too) say little. The coder alone, on one core, at best of 500:

| rows in a batch | whole | short | a precedent | more for the gateway | more for each replica |
| --- | --- | --- | --- | --- | --- |
| 200 | 1,075 B | 251 B | 1.2 KB | 37 µs | 35 µs |
| 2,000 | 10,146 B | 2,292 B | 10.5 KB | 331 µs | 307 µs |

So the full scale pays at least 1.3 cores in all, and 210 MB on each gateway. Tests hold these byte budgets, for other data too: meters in a new
order each time take 2.4 B a row (6.1 whole), and counters and gauges under a key of two text columns 1.28 B (7.4 whole), of which 1.25 is noise.

## The options

Only the first was built.

- **Each gateway has its own precedents.** Gateways need no word with each other, and it does not matter that one sees only every third batch.
  The price is one whole batch for each producer *and gateway* after a start, so many gateways warm up slowly.
- **Send one replica the whole batch, and let it pass on short ones.** Gateways would remember nothing. But that is 4.9 + 2 × 1.2 B a reading
  instead of 3 × 1.2, and an acknowledgement would wait for two hops and hang on one worker.
- **Code against the last stored batch.** No memory on workers, but a read of the disk for each copy; the 2% of meters that it missed would be sent in full
  each time; and one reading is a poor guess at a meter's level.

## What remains

TCP/IP headers, at 117 KB/s, are now the largest part at the small scale. A copy is three packets (request, reply, ACK), and so is telling
its replica of the commit. Fewer would take holding back the third copy or the feed, and then queries in that site would wait; leaving out the third
reply would save about 6 KB/s. Neither was tried then; [small-messages.md](small-messages.md) goes on from here. The ledger's 46 KB/s is mostly the envelopes of its ticks, and so a matter of their length.

Batches of one producer that pass one gateway at the same time gain little, as each waits for no other and so begins anew; [cost-of-saving.md](cost-of-saving.md) mends that. Batches over 65,536
rows or 1 MiB, and second tries, go whole.

Two smaller savings: a time span is written as a start and a length (7 B less in each commit and entry), and a worker is sent only what has changed in the
layout (46 B for a member's removal among 60 nodes, where its first page took 1,332).
