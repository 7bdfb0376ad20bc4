# The workers restore a keyed table

## The problem

The command decoded every file, merged all shards, and sent one run of 8 MiB at a time to one gateway, which checked, routed and copied it.
Six nodes and twelve both restored about 580,000 rows a second (`benchmarks/restore-is-one-stream.py`).

## Options

A batch must come back whole, under its identity and in the ledger's order, into a cluster of any size. Its pieces lie in the files of several shards.

| option | against it |
| --- | --- |
| Each worker takes back a shard's segments. | It needs the same partitions, and a ledger rebuilt beside its rules. |
| Each worker saves one shard's pieces as parts. | Two pieces of a batch may go to one new shard, which the ledger and the store do not expect. |
| Each worker takes a range of snapshots from all shards. | Every worker reads every file. |
| The worker that decodes a batch also copies it. | Only a key's owner knows that without asking, so the gateways would look up every row's key. |
| **Readers decode slices, workers of the producer's home put batches together and copy them, and a gateway commits runs.** | Each row crosses the network once more. |

The order within a transaction is that of the attempts. So the gateway sets a range of names aside for each batch, from which all its tries draw.
Before, a second try took a later name and broke the run off there.

The path through the command stays for a cluster that is not finalized, and for a folder that the workers cannot read. Both paths share the run, its tickets and its commit.

## What it gains

Twelve nodes on five cores of a busy machine, with 30 ms between sites and batches of 2,000 rows. Old and new ran in turn.
The last two columns are the benchmark's, in ns of CPU a row, and its mark is 14 for both together.

| | rows | rows a second | the command | the busiest node beyond the median |
| --- | --- | --- | --- | --- |
| before | 10M | 626,000; 614,000; 641,000 | 184; 185; 163 | 646; 661; 533 |
| by the workers | 10M | 1,472,000; 1,759,000; 1,791,000 | 4; 4; 4 | 113; 108; 56 |
| the same, once | 3M | 975,000 | 12 | 149 |
| the same, once | 31M | 1,861,000 | 2 | 78 |

At 31 million rows the five cores are nearly full, so this machine cannot show what further workers add.

**The mark is missed.** A profile of the busiest node, which was the leader, the coordinating gateway and a replica, shows what is left:

- Every voter takes about 25 ns a row to apply the commits and the claims, which alone is more than the mark. It is a cost of each batch and each meter. Only fewer records than batches would end it.
- The ledger often gives one of the four partitions 35% of the rows, as it did before. That costs its replicas up to 60 ns a row more than the median.
- The gateways answer the look-ups of meters that have moved, and compress the headers of many small messages.

Dealing fewer batches to workers that are also gateways should save those up to 40 ns a row. That has not been measured, and is left out.
A table without a key is still read by the command.

## Why the mark is out of reach

A second profile, of 10.2 million rows on a busy machine, gave 5 ns a row for the command and 100 for the busiest node. The nodes took these ns a row:

| | the three gateways | three further voters | the six other workers |
| --- | --- | --- | --- |
| all | 291 to 313 | 234 to 271 | 157 to 255 |
| applying the ledger's entries | 24 to 26 | 26 to 32 | |
| look-ups of owners | 13 to 20 | | |
| the transport, with the compression of headers | 52 to 54 | 24 to 27 | 21 to 29 |
| the resolver | 34 to 37 | 33 to 46 | 28 to 58 |

The mark allows 28 µs for a batch of 2,000 rows. On the leader, the rules took 6 ns a row for the commits, and 9 for the claims. Decoding the entries, the records and the index took another 10.
Claims are paid once a meter, so they vanish in 35 days. The rest is paid by the batch on every voter: **up to 16 ns a row, or 20 with the command, before any message is sent.** By arithmetic that is 34 hours for 35 days of the full scale, and several times that with the leader's messages.
The coordinator's own code took under 5 ns a row. What the profile has under its name is that node's share as a worker, which shrinks with each further one.

So there is no serial loop left to mend. A restored batch must be in the ledger under its identity, and only restoring sealed epochs as such would spare its record. That is the first option above.
The benchmark's figure also has work that does not grow with the cluster: workers that do not vote differ by 98 ns a row among themselves, by their partitions' shares.

## Tests

The simulation does not reach a restore, which needs real files and the command. `cases/backups/keyed-restore-outlasts-faults.py` kills, pauses and cuts off workers, gateways and the command.
