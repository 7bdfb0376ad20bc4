# An independent check of the resolver's limits

It covered `c49af7dd` and `59859312`, on a release build of `f126a9d8`, for about 30 minutes. It had four cores of a machine whose load was 30 to 130, so CPU times say more than waits do. It found no wrong answer and no node past its memory, but four broken promises of time.

## Finds

| case | what shows | release 0.6 |
| --- | --- | --- |
| `limits/retractions-stall-other-keyed-tables` | Two recounts fill the line of short steps, and a tiny table waits 10 s. | holds |
| `limits/large-correction-stalls-other-keyed-tables` | One step takes the whole line of long steps, and a table of plain readings waits 9 to 13 s. | holds |
| `limits/deletions-of-many-meters-outgrow-their-cache` | With a hundred meters in each `DELETE`, the 26th costs eight times the first. | broken |
| `limits/masks-of-a-large-batch-outlive-the-timeout` | A lookup goes on for over three seconds after its timeout. | holds |

Each repeated, and each holds with its trigger left out.

## Answers

A plain model judged 9,903 answers in 36 random runs with 70 million rows, on one, three and six nodes of 256 MiB. None differed. The model noticed a planted change.

- **Tables:** integer and text keys, with and without a time, a version, `cluster_by` and a materialized view.
- **Writes:** batches of 1 to 250,000 rows, repeated keys, feeds in no order, replacements, concurrent retractions, deletions, `ALTER`, shorter retentions and erasures.
- **Faults:** kills, deleted lists and empty disks. Four runs began on 0.6 or on the code before the change, and were upgraded.
- **Reads:** cached and uncached sums, lookups and `as_of`. Runs on several nodes ended by reading with each of the first three down in turn.

`keys.py --seed 42` gave 2,062 answers on three partitions, of which none differed.

## The fixed cases, enlarged

These ran on one node, of 256 MiB unless another size is given.

| case | size | most memory | outcome |
| --- | --- | --- | --- |
| many retractions | three times: 14 million rows, and 5,146 retractions from 16 clients | 93 MiB | Right, 9 s after the last. 319 had to be sent again. |
| marks of a large batch | six times: 21 million keys, twice | 185 MiB | Right. A lookup after a restart took 16 s of CPU. |
| repeated key | ten times: 2 million rows, on 1 GiB | 311 MiB | Right, in 4 s. |
| many tables | ten times the tables, with half the rows each | 123 MiB | Right. The last table was readable after 269 s. |
| replacements | ten times: 240 | 83 MiB | Right. |
| waiting deletions | 320 single meters, on a third of the rows | 84 MiB in the first 200 | Steady until the erasure began. See the finds and the leads. |

## Leads

- Once 256 deletions have begun an erasure, further ones cost up to 21 s of CPU, where they had cost 0.6 s. Rewritten blocks probably have every waiting deletion tried again.
- A batch that has each key twice is resolved more slowly than before: 14 million rows on 1 GiB took 80 s of CPU until the first count, against 31 s. `elect_within_batches` decodes the batch again for each `held_rows` of repeated keys. The second such batch gave no count in about two minutes, with either code.
- `outranked` holds a hit for every row of a repeated key. One batch of 3.5 million rows with 1,000 keys took a node of 256 MiB to 263. A narrower key may pass the limit.
- Grants go in the order of arrival, whether or not a reader waits, and backpressure is by shard. So nothing bounds the backlog of many tables.

## Not reached

Full or failing disks, a step that is known to have failed midway, give-ups, backups, batches that share a snapshot and a key, and ten times the size for retractions, marks and deletions. Replicas came back without their lists, but it was not observed whether they took a peer's or worked their own out.
