# A large update's old rows are marked without a sort by key

**The problem.** After an [`UPDATE` of 1.7 million rows](redoing-keys.md), readers of its shard wait for seconds, against a mark of 2 s (`benchmarks/large-update-never-ends.py`).

## Where the time goes

This is a profile of the ten seconds after the commit, with 12 nodes on five cores, of which other programs took two to four. The longest waits were 9 to 10 s, and a quarter of the requests got a 429. Quieter cores had given 4.3 to 5 s.

| core-seconds | |
| --- | --- |
| each of three resolvers | 3.5, or 2.1 µs a row |
| of that: seeing the new rows, and filling a filter with their keys | 0.9 |
| scanning the new and the old rows through that filter | 1.0 |
| the sorts by key and by batch, with the elections | 1.2 |
| writing the marks | 0.3 |
| the refreshes, on two replicas | about 7 |
| of that: finding the losers' rows by their keys, again for each cached result | 2.1 |
| folding the new rows, the old ones, and the groups that subtraction has spoilt | 4.0 |

**The mark cannot be met by work after the commit as it is divided now.** Five cores have 10 core-seconds in 2 s, and the two parts take 17.6, one after the other. With a resolver that cost nothing, the refreshes alone took 3 to 4 s here, since a node has two cores for them. On the quieter cores they took 1.7 s.
It takes both a resolver that is five times as quick, and one fold that all cached results share.

## The options

Only the last was built.

| option | verdict |
| --- | --- |
| Commit it in pieces. | A statement is atomic. |
| [Search ahead](corrections-ahead.md), as for an editor's batch. | A row that is found ahead takes over 100 B, and the resolver has 16 MB. The marks and the refreshes would still follow the commit. |
| Declare the cached results stale. | Until the rollup is folded again, each query scans both versions of the day. By arithmetic ten of them cost what their deltas do. |
| Narrower records for the sorts. | By the profile, a third at most. |
| **A [matrix of times by series](../crates/store/src/resolver/corrections/wholesale.rs), with the snapshot that has brought each key.** | One scan of the old rows, from the newest on, finds the losers. Only they are sorted, by batch, in 24 B and not 80. |

It serves tables without a version column, in steps without removals. A key with two new rows, or with no old one, goes to an election as before, and so do those that the matrix has no room for.

## What it gains, and a wrong guess

The first form left a key alone if the index of recent keys named a rival within the step. But the index knows cohorts and not keys, so an update's own batches are each other's rivals, and most keys were sorted all the same. Three resolvers then took 11.5 core-seconds, against 10.6 before, and readers waited as long.
The test of its cost had sent the update as one batch, and now sends four.

**The mended form has not been timed.** That profile has the matrix's own parts: 0.35 core-seconds to fill it and 1.5 to mark. By arithmetic a resolver now takes 1.3 to 2 s on those cores, and not 3.5. The benchmark's mark is still missed.

## How it is checked

Random updates amid corrections, repeats, deletions, retractions and restarts are compared with the plain model at every snapshot, over 100 seeds. Four errors were planted in the first form, and the test found each: a second row that keeps the slot, an old row that had lost already, a repeated key that is taken, and a mark from the step's first snapshot.
