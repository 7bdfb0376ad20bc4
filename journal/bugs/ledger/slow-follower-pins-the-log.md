# ledger/slow-follower-pins-the-log

**Found by** an independent check of the ledger. Its lines of code are those of release 0.6.

broken promise · one fault · D112, P42

**Showed.** One follower's syncs take 3 s while new meters are loaded. The leader's log, which is in memory, passes 42 MiB within a minute and keeps growing, where 1/32 is 8 MiB. The other follower has 5 MiB. That was so in 2 of 2 runs.

**Cause.** crates/ledger/src/consensus/incarnation.rs:91. openraft puts off a whole purge while any follower's stream has yet to pass its end, and `trim_log` moves that end on every two seconds. Line 93 also trims nothing during a transfer, which a hung disk stretches to 600 s, again and again.

**Fix.** It is open. This has been proposed: Give the log a hard bound. Beyond it, break off the stream or transfer of a follower that is further behind, and purge.

**Test.** The case, which is expected to fail.
