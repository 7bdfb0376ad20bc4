# owners/erasures-restart-a-large-insert

**Found by** an independent check of the write path of keyed tables. Its lines of code are those of release 0.6.

crash or hang · unusual use · P63, D13

**Showed.** An `INSERT … SELECT` of 3 million rows of new meters takes 7 s. Other meters with the same times are deleted, and erasures come sooner than it ends. It then never ends: it timed out after 70 s in 2 of 2 runs. A larger one kept rereading its source for 170 s. By default, 256 waiting deletions begin an erasure.

**Cause.** From reading, crates/node/src/writes/keyed.rs:186 looks each piece's keys up at the statement's first snapshot, which an erasure of those times bars. retry.rs:87 then begins the whole statement again, without bound.

**Fix.** The second try puts the table's next erasure on hold. See [lone writes](../../lone-writes.md). An erasure that cannot wait for the first try's rows ends that try, and no longer the statement. The held one may be late by as long as the statement takes, and `problems` then says so.

**Test.** The case, and `starving::a_slow_update_ends_beside_erasures`.
