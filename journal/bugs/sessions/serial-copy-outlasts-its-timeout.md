# sessions/serial-copy-outlasts-its-timeout

**Found by** an independent check of clients' connections. Its lines of code are those of release 0.6.

crash or hang · several faults · P12, P51

**Showed.** Most voters are paused while a `COPY` of one row goes to a table with a serial column. With a `statement_timeout` of 2 s it has no answer after 40 s, in 2 of 2 runs. It ends only when the voters return. A table without such a column gets its error after 2 s, and so does an `INSERT`.

**Cause.** crates/node/src/writes/serial.rs:70 waits for the ledger without a deadline, as does `reserve_id` in statement.rs:214. A `COPY` has no deadline as a whole, and each of its steps must set its own. By reading, it notices no closed connection either.

**Fix.** The numbering of rows, the reserving of a table's id and all the work on a chunk's keys each take the request's deadline. Only the wait for the client has none. It costs nothing.

**Test.** The case, and `postgres::advisory_locks::neither_a_release_nor_a_serial_number_outlasts_the_timeout`.
