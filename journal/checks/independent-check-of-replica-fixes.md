# An independent check of the replicas' fixes

It covered last copies, resent batches, the resolver, erasures without a dead holder and the sizes of groups. All runs used real
processes of 43df99a2, with 02dc40cf for comparison.

## What broke

Each has a case and a file in `bugs/replicas/`. Each broke on 43df99a2 and on b3dd9329, and holds with `CONTROL=1`.

| case | on 02dc40cf |
| --- | --- |
| lost-correction-cannot-be-sent-again | holds |
| replacement-cannot-be-repeated-after-a-loss | holds |
| resent-batch-is-refused-for-a-harmless-rival | holds |
| excused-holder-cannot-give-its-copies | holds |
| resent-batch-undoes-a-restored-correction | breaks too |

In one run on an upgraded cluster before `finalize`, resent keyed batches got a 503 that asks for version 11. That has no case.

## What held

| runs | what was tried |
| --- | --- |
| about 100 | Random keyed tables with versions, repeats within batches and retractions, under 256 or 384 MiB. Every snapshot matched a model, also in a view, and again after the lists were rebuilt. |
| 2 | A late batch of up to 1.3 million rows whose last repeats its first, on both releases. |
| 2 | A holder paused or killed during 560 deletions and a retraction, with views and warm caches. No removed row came back. |
| 2 | A released holder with the last copies and manifests, across a `DELETE`. It gave them back before the erasure; after it, they were listed as lost. |
| 4 | A sole node whose erased shard could not be listed or opened for a while. |
| 1 | 90 tables under 400 descriptors, which ran out again and again, with kills: 8,404 requests. |
| 1 | Resent parts of unsealed batches on six nodes. |
| 2 | 21 grouped queries with one text of up to 4 MB among 200,000, which gave the same answers on both releases. |
| 1 | `BULK=1 _storm.py 11 420 5`. |
| 2 | `_storm.py 8 170 3 forget,destroy`, on both releases. |
| 1 | `history.py --nodes 5 --seconds 45 --seed 4411`: 1,713 writes and 3,876 answers. |
| 1 | A gateway of b3dd9329 retired through itself under load. |

## Runs without a verdict

- `_storm.py 5 300 3 destroy,forget,forget` ended `BROKEN`: after five accepted losses and then destroyed folders, all three nodes set
  their data aside again. No answer was wrong. That fault may remove the `witness` files, so the comparison of tails is the suspect. It was not repeated.
- `history.py --upgrade-from` 02dc40cf, with seed 4411 and five nodes, was ended by a limit of seven minutes before it was judged.
- Two gateways were retired through themselves under load. No answer was stale, but both commands failed, since that build lacks 7912be49.
- The replacement's case first held, as the lost batch was another producer's. The lost correction's first control broke, which showed that sealing alone is the trigger.

## Replaced tests

| test | verdict |
| --- | --- |
| the two of unopened logs, and that of `readmit` | As strict or stricter. |
| undeleted sorts | As strict for the folder. It does not show that erasures wait. |
| `clean-restart-reads-the-disk` | Weaker: it times `serving`, and D79 promised `healthy`. That is the fix's recorded cost. |
| `healthy-replicas-cannot-answer` | Weaker: 50 states for 150, and 240 s for 90, though the answer gets 5 s for 60. The former version holds on 43df99a2, so its sizes should return. |
| `full-disks-silence-a-keyed-table` | Weaker: it also holds if the corrections are refused, and then never reaches the resolver. |
| `each-table-keeps-a-file-open` | It no longer lowers the limit of a running node, which is fair. |

## Leads

- A released worker's copy without an entry: `recover_unlisted` asks only holders.
- A retiring worker deletes a released shard without asking anybody.
- A folder whose first listing works and whose second fails still stops the start. A storm showed that once.
- The sizes of groups come from a sample at fixed steps, which a periodic long text may evade.
