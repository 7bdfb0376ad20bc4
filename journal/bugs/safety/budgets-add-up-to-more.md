# safety/budgets-add-up-to-more

**Showed.** A node of 256 MiB held 390 MiB while clients filled five budgets at once: 2 unread fetches, 30 sessions with long statements, 30 connections with unread answers,
16 unfinished bodies, and 4 Parquet files that each unpack to 55 MB. Nothing was lost, but a limit from outside would have ended the node.

**Cause.** Each budget held, but the shares added up to 2.1 times `memory_bytes`, and some were taken twice or had a fixed size.
On a node of under 1 GiB, `max_batch_bytes` also raised those of bodies and of unpacking, to three quarters of 256 MiB.

**Fix.** The shares add up to at most `memory_bytes`, counting each as often as a node with all roles takes it. There is [no common limit](../../memory.md#how-the-shares-came-to-fit), so nothing can deadlock.
The budgets for other bodies and for long statements follow the memory too, and restored batches are unpacked within the budget of new ones.
`max_batch_bytes` is by default at most 1/16, so a batch that does not fit gets its 413 before it is confirmed. A setting that gives a use more than its share is obeyed, with a warning.

What has been confirmed keeps its floors. A batch that is larger than a budget goes alone, as before. One group, and rows that cannot be cut, may still take 3/16, and any node still restores a batch of 64 MiB.

**Test.** `the_shares_fit_into_the_whole` in `tallyfold-host`, `the_largest_batch_fits_the_shares_unless_an_operator_says_otherwise` among the tests of the settings,
and `what_cannot_be_cut_may_take_three_sixteenths_of_a_node` in `tallyfold-query`. The case of this name passed 320 MiB, and now peaks at about 170.
Two tests that save 40 and 50 MB on small nodes now name the `max_batch_bytes` that they had by default.
Batches of 55 MB that the former version had confirmed on nodes of 256 and 512 MiB were read, backed up, restored and erased.
`bench --greedy 200 --seed 2296757753` ran twice on a machine with three to five times more work than cores. No node passed its limit, but both runs failed, since a batch waited over 250 ms beside 22 and 6 statements. No statement was among both. On a quiet machine [it passed](../../checks/independent-check.md#the-last-runs).

**Cost.** At the default of 4 GiB, in MiB:

| use | was | is | so |
| --- | --- | --- | --- |
| unpacking, fetches, tiles, sessions, unread answers | 512 each | 256 each | half as many large ones at once, and then a wait, 429 or 53200 |
| groups | 1,536 | 768 | queries are shuffled sooner, and with fewer slices at once |
| small sides of joins | 768 | 256 | a join with a side between the two was refused, and [now borrows](joins-lost-their-room.md) |
| forks | 256 | 64 | long scans merge what they have folded more often |
| compaction | 512 | 128 | one block is coded at a time and not four; under 4 GiB blocks are smaller |
| rollups; dictionaries; cache; delta contexts | 768; 512; 256; 341 | 192; 128; 64; 32 | more is read from disk, computed again or sent |
| transactions' rows | 128 | 64 | they are staged sooner |

At the small scale, with all fixes up to `910ab17`, the nodes [use 26% more CPU](../../cost-of-the-fixes.md#at-910ab17) than in `516628f`, the p99s are 1 to 2 ms longer, and the bytes between nodes are within 1%.
Two measurements before this fix found 26% and 39%, and much the same p99s and bytes, so no cost of it shows there. It was not timed alone.
But no node there held over 215 MB in all, so those runs cannot show the cost to a load that fills the shares: a long history, many producers, many groups or large joins. That was not measured.

A node of 256 MiB takes batches of 16 MiB and not 64, and a row of a `COPY` may be half as long as before there.

**Left.** The floors are outside the sum: a batch from before that is larger than a budget, the 3/32 that large rows may borrow, and the bodies of a restore.
So are the messages that are arriving from peers, which each sender's budgets bound. [The guarantees](../../../docs/guarantees.md#limits) list them.

**Attack.** An independent check had the former version confirm 30 to 60 MB on nodes of 256 MiB, as 1, 10 and 5,000 rows, and a row of 66 MB on one of 4 GiB. All were fetched, backed up and restored,
and on the small nodes both versions answered and refused the same queries. Both refused [some large rows](large-rows-unanswered.md).
A replica that had missed three batches of 60 MB caught up after the upgrade.
The shares add up to exactly the whole, so joins can have more only at the cost of another use.
