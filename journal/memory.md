# One statement, all of a node's memory

The room described here has been replaced by [sandboxes](isolation.md). What it says of batches still holds, and [the last section](#one-type-for-budgets) is about the budgets as they are now.

**The problem.** Queues and groups had budgets, but what a query *computes* had none. We wrote 54 greedy statements and two floods of Parquet,
and sent each to a node with `memory_bytes` of 1 GiB and a hard limit of 5 GB. 24 killed it, and 12 more ended in a panic.
The shortest was `SELECT length(repeat(repeat(repeat(repeat('x',1000),1000),1000),1000))`. Others: a long constant in every row, a window function that keeps
its rows or gives an array for each, `unnest` beside a long value, `GROUP BY 1, 1, 1, …`, a `CUBE` of 30 keys, and 32 Parquet files of 27 KB.
A materialized view could be one of them too.

## Options

1. **Watch the process, and fail queries when it is full.** It would make `memory_bytes` a true limit, but the allocation that kills is often the first.
   An allocator cannot refuse one either: Rust then aborts. Not built.
2. **Bound each value when planning.** A column's text has no length until it is read, and a bound for ten nested `replace` is absurd. Not built.
3. **Claim before making, and count what was made while it lives.** Chosen. One room for each node, and two ways to pay:
   every call, in a constant, a scan or the gateway alike, and the steps that multiply or hoard rows.
   The room holds weak references to arrays, so no code that passes them on had to change.

A call's bound is crude: for `replace`, the product of the lengths. That refuses nothing, because a call whose bound is over 1 MiB is made on fewer rows
at a time, and only its real results add up. Copies made while planning are not in the room, and are counted beforehand from the statement.

**Batches.** A body could unpack to 256 MiB, once for each core, whatever `memory_bytes` said. Charging every body for the most that it might be would let in two at a time.
Now it gets room for four times its size, and if that is too little waits for four times more and begins again.

## What came of it

All 56 now end in an answer or an error, with a peak of about 400 MB. 32 Parquet files of 8 KB that each unpack to 60 MB were all saved, at a peak of 375 MB
for 981, in 5.3 s for 2.8.

Six such nodes were given twelve clients sending both rounds' statements (less five that are slow or make a view) and six sending those files, for 45 s, beside four writers and four dashboards. None died, and the largest peak was 1,270 MB.
All 700 small batches and 549 dashboard questions succeeded, with the right counts.

**A wrong guess.** We took a window function's arguments from what it says they are. `lag` leaves out its default, and one of 500 KB still killed the node.
And a second round of 19 statements found that one column under 1,600 names costs nothing until the next step copies it, and that 90 MB of control characters took 1.3 GB to write as JSON.
A worker looked at its budget for groups only between batches, so 600 sketches for each of one batch's 50,000 groups killed it. It now looks after each million states, and so does a rollup.

## What is left

- `memory_bytes` is what the budgets are shares of, and no limit on the process. The documents used to say otherwise.
- Whether a statement near the limit fits depends on how its rows are batched, and on the queries beside it. Its answer never does.
- The room bounds memory, not time. A different regular expression for each of 50,000 rows keeps a core long after its query has timed out.
- A join's claim is for 8,192 of its widest rows, even if only one is wide.

## One type for budgets

Ten places counted memory with a semaphore or a counter of their own, in bytes, KiB or MiB, and the fractions of `memory_bytes` were written in six files.
Now there is one [`Budget`](../crates/host/src/budget/mod.rs), and one table of shares, which [has since gone](scheduler.md#memory). No share changed then.

| memory | how it is kept | when it is full |
| --- | --- | --- |
| bodies, batches on their way, copies that wait for the disk, peers' large messages, long statements, sessions | `Budget`, before it is taken | a refusal |
| rows that a transaction holds back | `Budget`, once they are made | they are staged |
| batches being unpacked, and scans' tiles | `Budget`, before it is taken | a wait |
| fetched batches and unread responses | `Budget`, once they are made; only so many are made at once | a refusal, for a fetch after a wait |
| groups and sorted rows | `Budget`, after each step of their growth | they spill |
| sandboxes, and rows that come from them | not a `Budget`: they get what the node is [measured](isolation.md) not to use | the largest is killed |
| large rows of an answer | `Budget`, before they are read back from disk | a wait |
| rollups, dictionaries, the cache, delta contexts | a share, which each counts for itself | eviction, or a refusal |
| sides of joins | a share, and beyond it a [loan](bugs/safety/joins-lost-their-room.md) from the `Budget` of groups | eviction, or a refusal |
| forks, compactions, slices of a shuffle, connections | a number of pieces that follows from `memory_bytes` | a wait, or the oldest gives way |
| the catalog | a share, which [the ledger checks](bugs/safety/catalog-is-in-no-budget.md) | a refusal |
| the ledger's state and cache, small messages | nothing that follows `memory_bytes`; some have limits of their own | |

### How the shares came to fit

At first they added up to 2.1 times `memory_bytes`, which was [a bug](bugs/safety/budgets-add-up-to-more.md). There were three ways out:

1. **Cut the shares.** Chosen. What a node takes is cut with them, and what it has confirmed goes alone if it is larger than its budget.
2. **Let all budgets draw on one.** A batch holds one budget while it waits for the next, so two could wait for each other. Caches would have to give way to it, and scans could starve batches.
3. **Refuse by the node's measured size.** That would cover everything, but a node whose caches are full would refuse large batches for good.
