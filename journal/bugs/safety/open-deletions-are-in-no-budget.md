# safety/open-deletions-are-in-no-budget

**Showed.** Each idle transaction with two long `DELETE`s added 1 MB to its gateway, and none was refused. The limits allow 2 MiB in each of 1,024 sessions.

**Cause.** A transaction's steps were counted in its savepoints, but not in itself.

**Fix.** They count against the sessions' budget.

**Test.** `postgres::limits::the_deletions_of_an_open_transaction_count_against_the_budget` in `end_to_end`.

**Cost.** The steps are measured once more after each change.

**Attack.** An independent check did not break it. Every change to the steps forgets their measure, and a token had all its room again after transactions with long `DELETE`s and savepoints were rolled back.
