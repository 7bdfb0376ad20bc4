# ledger/slow-links-never-lead

**Showed.** With round trips of 600 ms between three nodes, nothing was saved.

**Cause.** The lease was fixed at 500 ms, and the timeouts of appends and polls with it.

**Fix.** A replica that is out of touch, or sees elections, measures its round trips to the voters. If the lease is too short for the quickest of
five, it restarts with one of four round trips, up to 8 s, and likewise when the links are fast again. The other timeouts of Raft follow the lease.
A node that has yet to find its cluster doubles its own timeouts while no seed answers in time.

**Test.** `slow_links_make_the_ledger_slow_and_no_worse`, in the ledger's suite `cluster`.

**Cost.** Each such change restarts the replicas, which takes some round trips.
