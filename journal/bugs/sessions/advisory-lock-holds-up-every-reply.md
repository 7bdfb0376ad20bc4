# sessions/advisory-lock-holds-up-every-reply

**Found by** an independent check of clients' connections. Its lines of code are those of release 0.6.

broken promise · several faults · P12, P51

**Showed.** A transaction has an advisory lock, and most voters are paused. With a `statement_timeout` of 2 s, a query's error takes 12 s, `ROLLBACK` 30 s, and a `SHOW` after it 10 s. That was so in 2 of 2 runs. Without the lock they take 2 s at most.

**Cause.** crates/postgres/src/session/control.rs:64, 145 and 183 each wait ten seconds for the lock's release (crates/node/src/signals.rs:56), outside the timeout and any cancel. Every later request waits again, since it ends an implicit transaction.

**Fix.** A session waits once for each release, until its statement is cancelled or out of time, and not on a gateway that is cut off. A statement that has already failed so still waits for up to a second, so that its lock is free when its client hears of that.

**Test.** The case, and `postgres::advisory_locks::neither_a_release_nor_a_serial_number_outlasts_the_timeout`.
