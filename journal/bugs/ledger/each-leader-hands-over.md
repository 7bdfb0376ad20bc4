# ledger/each-leader-hands-over

**Showed.** On a busy machine the leadership went round, every three seconds: 23 times in a regional run, and 123 when starved.

**Cause.** A leader compared the lag of its thread for consensus with the other voters'. But leading is work on that thread, and a busy kernel makes a thread wait that has had its share. Each leader lagged by 15 to 53 ms, and by 2 to 8 as soon as it followed. Of 49 changes of leader in one run, the first 33 were looked at, and all but one had this cause.

**Fix.** The lag is sampled on a thread that does nothing else. The other option was that a former leader reports what leading had cost it. That needs one needless election in each busy spell, and could keep a leader that is really slow.

Two regional slices of 18 nodes ran side by side on the same six cores for five minutes. The old build handed over 43 times and the new one 3 times, each counting the one at its stop. `slow-leader-stays.py` still replaces a leader that is stopped for 45 ms of 50, or 180 of 200.

**Test.** `a_machine_is_sampled_however_busy_consensus_is`.
