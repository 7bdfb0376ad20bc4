# Real traffic and a national fleet in the benchmark

**The problem.** The fixed load is the codec's best case: a producer sends the same meters in the same order with one timestamp, and the values are independent noise.
A script outside the benchmark had shown that a Kafka topic costs eight times the bytes, but it checked no answers.

## What the variants cost

Single runs of `bench --scale small --nodes 6 --history-hours 2 --queries-per-s 30 --warm-up-seconds 25 --seed 1`, in the phase `rollup`, just before noon.
Four ran at once on a machine at a load of 70, so CPU is inflated. Every answer was recomputed and right.

| for a reading | one copy, B | its entropy | all bytes | CPU, µs |
| --- | --- | --- | --- | --- |
| plain, 200 meters a batch | 1.28 | 1.05 | 6.97 | 46 |
| `--values`, 531 Swiss homes | 1.45 | unknown | 7.31 | 45 |
| `--variant kafka` | 7.83 | 2.94 | 16.74 | 16 |
| both | 8.01 | unknown | 17.01 | 16 |

The script had 1.25, 1.42, 8.68 and 8.91. Its topic reads each meter every quarter of an hour, so a batch spans 18 s. Ours keeps the scale's rate, so a live batch
spans 400 ms, and its times cost less.

## Choices

- **A topic's order is new in each round.** The script gives each meter its own moment, which a coder could learn. A new permutation is the harder case.
  Drawing each batch by itself was the third option, but then a meter's readings have no sequence, which `--values` needs.
- **The floor is a formula**: a lognormal's entropy at that hour, with the zeros and the missing readings. A test holds it to within 2% of the entropy counted over
  eight million readings. A topic adds log2(n/e) = 15.2 bits for its order. Times are not counted, so that floor is a little low.
- **A recording is replayed by the number of the round, not by the time.** Otherwise a meter that reports every 20 s would repeat each quarter-hour's value 45 times.
- **A reading is now 32 bits with a sign.** The Swiss homes have 15 negative readings and 480 above 65 kWh, and one negative value switches a batch's coding off.
  Clamping them would have hidden that.
- **The plain load has not changed.** With one seed, the old and the new demo printed the same counts, sums and quantiles.

## Clients on several machines

To check an answer, a client must know every batch of its snapshot, also those that others sent.

| option | why not |
| --- | --- |
| put a batch's time into its seq, and read the cluster's list | seqs would have gaps, which real producers' do not |
| exchange the records through a table of the cluster | waiting for the others would be among the measured bytes |
| **connect the clients to each other** | chosen: one operation, in which each gives a value and gets all, serves as barrier and as exchange |

Each client checks its own answers. It knows a stale one only by the receipts and answers that it has itself seen.

## The regional scale

With 20,000 of its 500,000 producers, 27 nodes in nine sites and an hour of history, all 3,200 lookups and 1,209 other answers were right, also during the catch-up.
A copy took 2.04 B a reading, and TCP/IP headers were 63% of all bytes.

The whole scale started its 99 nodes, and loaded 96 of 294 million rows in three minutes. It was stopped there, since it starved the machine's other work. The national scale has not been run.

Keyed and corrected, with one hour of history, the whole scale loaded its 25 million meters in 488 s on a machine of its own. It kept about 28 of 32 cores busy, and took at most 27 GB.
Its first phase, of 45 s, had not ended 117 s later, when the run was stopped. So there is no score, and it is not known whether the view was still being built or the cluster could not keep up.

The aim of 6 B a reading looks out of reach. By calculation, eighteen copies of the ledger take 3.4 B, and the two copies of the rows 4.
