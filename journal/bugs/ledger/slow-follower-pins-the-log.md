# ledger/slow-follower-pins-the-log

**Found by** an independent check of the ledger. Its lines of code are those of release 0.6.

broken promise · one fault · D112, P42

**Showed.** One follower's syncs take 3 s while new meters are loaded. The leader's log, which is in memory, passes 42 MiB within a minute and keeps growing, where 1/32 is 8 MiB. The other follower has 5 MiB. That was so in 2 of 2 runs.

**Cause.** crates/ledger/src/consensus/incarnation.rs:91. openraft puts off a whole purge while any follower's stream has yet to pass its end, and `trim_log` moves that end on every two seconds. Line 93 also trims nothing during a transfer, which a hung disk stretches to 600 s, again and again.

**Fix.** Once the log is over its budget, the leader breaks off the stream of each follower that lacks the entries to be purged, which is then sent the state. During a transfer the log is trimmed to the whole budget, in place of half.
The price is that a transfer must end before the log has taken that much again, or else it is repeated until the load falls. With 8 GiB of memory that is over three million batches. Each append of the main job looks at one more value, and sends the same bytes.

**Test.** The case, and `transfers::a_slow_follower_does_not_keep_the_log_beyond_its_budget` in the ledger's suite `cluster`.
