# tools/status-hides-problems

**Showed.** With every disk full and no batch taken, `tallyfold cluster status` called each node ready, and said no more.

**Cause.** It did not read `problems` from `/v1/cluster`.

**Fix.** It prints each on a line of its own. A node's state is still that of `/readyz`, since it goes on answering queries.

**Test.** `commands::the_status_says_what_is_amiss` in `end_to_end`, which fails without the fix.

**Cost.** None.

**Attack.** An independent check ran the test 30 times, three at once on a loaded machine, and it always passed.
