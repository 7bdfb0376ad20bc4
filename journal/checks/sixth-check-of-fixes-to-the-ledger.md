# An independent check of the ledger's transfers, votes and lease, and of a backlog's hand-over

It read 43347396, c65e6780, 7ace1e59, c7667d26, 9a54e636, 07467e40 and ac00bfba, and ran a release build of f126a9d8 for 20 minutes, on four cores of a busy machine. No confirmed batch was lost, and no answer was stale or wrong.

## Finds

Release 0.6 fails all three cases too.

| case | class | what happens |
| --- | --- | --- |
| `slow-links-stop-a-bare-majority` | hang | With one voter of three down, round trips of 0.5 s or more stop the ledger for as long as they last. |
| `far-voter-stands-in-for-no-near-one` | hang | A healthy cluster with one voter 0.7 s away stops when a near voter dies. The cause is the same. |
| `returning-voter-never-overtakes-the-log` | broken promise | Under steady load, a voter behind a narrow link fetches the ledger again and again. |

## What held

| part | what was run |
| --- | --- |
| Transfers and the bounded log | Three runs of 150 s: three nodes, six nodes, and three that restarted on 0.6 or this release at random and were then finalized. Over 50 voters returned with an old or empty disk through narrow relays, while leaders and receivers were killed and paused, and links were reset or delayed. Each answer had every batch confirmed before it, once. |
| A backlog's hand-over | Two runs, of 60 s and 90 s, the second with kills and pauses. Nine nodes had 16 rival senders, and partitions that filled in turn. Five keyed tables had keys of integers, text, several columns, dates and the time alone. About 5,900 batches were confirmed, no key counted twice, and each had at least its last confirmed version. Keys changed hands, but the runs did not tell gaps from ordinary hand-overs. |
| The lease | Round trips of 0.7 to 1 s with all voters up, then a kill of the leader, an empty disk or restarts in turn. The longest wait was 15 s. |
| Restores | A backup of three regions, made before `finalize`, with moved meters and corrections. It gave the same counts and sums in 0.6 (by either release's command), in one region, and in two or three regions of which one was full. |
| `history.py` | An upgrade from 0.6 (seed 183490, 228 s), and three regions with full, old and empty disks (seed 798210, 193 s). Nothing broke. |

## The changed fault test

The old `a_ledger_that_its_disks_have_stopped_says_so` was wrong to demand a refusal from the intake, which may wait. On real processes whose syncs all failed, two of six batches got a 503 `disk` and four a 503 `timeout` after 30 s. All six counted once when they were sent again.

The new test is as strict about what is promised: a confirmation still fails it, and the check of the status is unchanged. It also demands that a refusal be retryable, and that the batch be saved afterwards and then be a duplicate.
It watches the batch for only 10 s of the 30 s of the fault, and it counts no rows. The Rust test was read, not run.

## Not reached

- Five voters with a site of two down, over slow links. By the code they stop as three do.
- The shortening of a lease after its minute, and the lease beside 0.6 over links that stay slow.
- The bounds of c65e6780 with thousands of shards, and `forget_checkpoint`.
- Replies over 2 MiB that are pulled in pieces, other than by chance.
- Gaps beside `DELETE`, retractions, expiry, transactions and give-ups.
- Votes that move for a lack of reserve while another voter fails. By the code, a worker that misses one survey counts as having its reserve, and so may be promoted.
