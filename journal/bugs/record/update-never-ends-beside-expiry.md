# record/update-never-ends-beside-expiry

**Found by** an independent check of the record of clients. Its lines of code are those of release 0.6.

crash or hang · unusual use · D10

**Showed.** An `UPDATE` of a million rows runs on a keyed table with a retention of two minutes, of which one row a second expires. Nobody else writes. It ends only at its timeout of 90 s (2 runs of 2), and takes 19 s under a long retention. So it is with any `UPDATE` that reaches the oldest rows and outlasts a step of the expiry.

**Cause.** crates/node/src/writes/validation.rs:130 fails a statement if any row within its times has expired since it read, and it then begins again from nothing. This is from reading. Queries get pins after two such losses, but writes get nothing.

**Fix.** A slow write that has lost beside a step of expiry or an erasure puts those of its own tables on hold until it ends. See [lone writes](../../lone-writes.md). It costs one lost try, and those rows stay for as long as the second takes, and three seconds more.

**Test.** The case, and `starving::a_slow_update_ends_beside_expiry`.
