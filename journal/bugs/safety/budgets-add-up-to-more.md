# safety/budgets-add-up-to-more

**Open.** A node of 256 MiB held 390 MiB while clients filled five budgets at once: 2 unread fetches, 30 sessions with long statements, 30 connections with unread answers,
16 unfinished bodies, and 4 Parquet files that each unpack to 55 MB. Nothing was lost, but a limit from outside would have ended the node.

**Cause.** Each budget holds, but the [shares](../../../crates/host/src/share.rs) add up to 2.1 times `memory_bytes`. On a node of under 1 GiB, `max_batch_bytes` also raises those of bodies and of unpacking, to three quarters of 256 MiB.

**Tried.** [Returning freed pages](freed-pages-pile-up.md) took the peak only from 393 MiB. With a `max_batch_bytes` of 16 MiB, which refuses those files, it was 250 MiB, and a node of 1 GiB held 431 MiB.
[Three other ways](../../memory.md#why-the-shares-are-more-than-the-whole) were weighed and not built.

**Test.** `share::tests::the_shares_fit_into_the_whole` in `tallyfold-host`, which is expected to fail.

**Related.** The catalog's limit does not follow the memory either. Before freed pages were returned early, an admin's 1,200 tables of 1,600 columns took a node of 512 MiB to 855 MiB, and eight outlines of a backup at once to 1,036 MiB.
That was not measured again. A node of 256 MiB refused more tables after about 300, and still answered and dropped them, also after a restart.

**Attack.** An independent check found no further way that is safe: a batch holds one budget while it waits for the next, so under a common limit two could wait for each other. The test is only arithmetic, and fails on any machine.
It did find [busy-waiter-closes-a-budget](busy-waiter-closes-a-budget.md).
