# sessions/idle-transactions-refuse-a-small-one

**Found by** an independent check of clients' connections. Its lines of code are those of release 0.6.

broken promise · unusual use · D13, P6

**Showed.** A gateway of 1 GiB has 150 open transactions, each with under 1 MiB of rows. Another client's `executemany` of 20,000 rows, 2 MB in all, then fails with 54000, "a transaction may write 4096 batches, of up to 8 MiB each". That was so in 2 of 2 runs. With 120 open ones, 6,000 rows passed.

**Cause.** Idle transactions keep the budget of buffers for as long as they like (crates/node/src/writes/insert.rs:23). A statement that finds none stages its rows at once (insert.rs:137), so each row becomes a batch, and counts against `MOST_BATCHES`.

**Fix.** A transaction keeps up to 32 KiB of rows for which the budget of buffers has no space, and they count as its session's memory. Idle transactions still keep what they have. While they have it all, another can write about 128 MiB.

**Test.** The case, and `starving::a_transaction_gathers_rows_without_a_budget`.
