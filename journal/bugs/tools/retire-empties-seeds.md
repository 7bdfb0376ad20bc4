# tools/retire-empties-seeds

**Showed.** A local cluster whose first voters had all been retired could not be started again.

**Cause.** Only nodes with the role `ledger` were seeds, though gateways inherit seats.

**Fix.** Every node that keeps the ledger is a seed.

**Test.** `commands::gateways_are_seeds_since_they_may_inherit_all_the_seats` in `end_to_end`.

**Cost.** None.
