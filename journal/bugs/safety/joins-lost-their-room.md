# safety/joins-lost-their-room

**Showed.** At the default `memory_bytes`, a join of 12 million readings with the names and addresses of 6 million customers got a 413. `5e3f0b5` answers it.
Both versions answered the same with 1 and 3 million customers, and with 6 million by district, `IN` and `NOT IN` over them, 10 million groups, a batch of 60 MB,
Parquet that unpacks to 240 MB, and a `COPY` of 320 MB and an `INSERT … SELECT` within a transaction.

**Cause.** When [the shares were cut](budgets-add-up-to-more.md), the small sides of joins went from 3/16 to 1/16.

**Fix.** They may take 3/16 again. What is over their own 1/16 is reserved in the pool for groups, on the terms on which large rows borrow, so no share has changed.
Unused sides are evicted before anything is borrowed, and a side with a loan is dropped once it has been unused for 10 s. Nothing waits, so nothing can deadlock.

**Test.** `sides_borrow_what_groups_leave_and_give_it_back` in `tallyfold-sql`, and `the_sides_of_joins_may_take_three_sixteenths_of_an_idle_node` in `tallyfold-query`.
On two nodes of 448 MiB, the same joins with a million customers were refused, and are now answered as `5e3f0b5` answers them, at a peak of 233 MiB.

**Cost.** While a side has a loan, groups are shuffled sooner, and the side is read again for a query that comes over 10 s after the last. A side that finds the pool taken gets a 429.

**Attack.** An independent check joined a side of 27 MB on a node of 256 MiB. Within the time of each loan it asked for 800,000 groups, exact distinct counts and quantiles, a `LIMIT` of 60,000 joined rows, and another join.
None got a 429, and none was refused that is answered without a loan. The node peaked at 232 MiB. By reading, a loan goes with its side, which workers and gateways both drop.
