# safety/busy-waiter-closes-a-budget

**Showed.** By reading, in an independent check of the [one type for budgets](../../memory.md#one-type-for-budgets), before that was released. An `INSERT` does not poll its waiting batch while it checks the next rows,
or waits for the ledger. For that long every other batch would have got a 429, even with the whole budget free.

**Cause.** The first in line had to take its room itself, and all others waited for that. The semaphores before it had handed the room over.

**Fix.** Whoever frees room hands it to those who wait, in their order.

**Test.** `budget::tests::one_whose_task_is_busy_elsewhere_holds_up_nobody` in `tallyfold-host`.

**Cost.** None.

**Attack.** An independent check had 64 tasks on four threads make 320,000 reservations, and give up half of them, before or after they were served. None was left waiting, the budget was never overdrawn, and all of it came back.
