# record/update-never-ends-beside-expiry

**Found by** an independent check of the record of clients. Its lines of code are those of release 0.6.

crash or hang · unusual use · D10

**Showed.** An `UPDATE` of a million rows runs on a keyed table with a retention of two minutes, of which one row a second expires. Nobody else writes. It ends only at its timeout of 90 s (2 runs of 2), and takes 19 s under a long retention. So it is with any `UPDATE` that reaches the oldest rows and outlasts a step of the expiry.

**Cause.** crates/node/src/writes/validation.rs:130 fails a statement if any row within its times has expired since it read, and it then begins again from nothing. This is from reading. Queries get pins after two such losses, but writes get nothing.

**Fix.** It is open. This has been proposed: Treat expired keys as touched ones, and leave their staged rows out. Or hold the table's expiry after a second loss.

**Test.** The case, which is expected to fail.
