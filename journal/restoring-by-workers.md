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

## Tests

The simulation does not reach a restore, which needs real files and the command. `cases/backups/keyed-restore-outlasts-faults.py` kills and pauses workers, gateways and the command.
