# store/dead-lease-holds-erasure

**Showed.** About 2% of the simulation's seeds, such as 78, ended with an erasure that was not done after a minute.

**Cause.** An erasure recalls the leases, but a worker that has died does not answer. Its lease then held the fence back for a whole minute.

**Fix.** During an erasure a lease ends after half a minute, answered or not.

**Test.** `fences::an_erasure_waits_only_half_as_long_for_the_lease_of_a_dead_worker`, in ingest's stories.

**Cost.** An attempt that takes a worker over ten seconds may be fenced during an erasure, and is then made again.
