# ledger/far-leader-takes-ticks-for-waiting-clients

**Found by** a [trace of latency](../../latency-between-sites.md) with 30 ms between sites.

**Showed.** Once a worker led the ledger, it made 230 entries a second in place of 14 under a steady load, and all bytes rose by about 30%.

**Cause.** At that distance a gateway's tick arrives soon after the leader's last answer, as the request of a client that waits does. A leader without clients of its own saw no other requests. It tried bypass, the gateways joined in, and their further ticks passed for its success.

**Fix.** A tick that was timed for the beat counts as having come by itself. Its gateway judges its own clients, as before. Requests then wait for the beat as under any other leader, which adds 20 to 35 ms to their medians.

**Test.** `a_far_leader_does_not_take_the_ticks_of_gateways_for_clients_that_wait` in the ledger crate.
