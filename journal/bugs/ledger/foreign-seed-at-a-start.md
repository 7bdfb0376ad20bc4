# ledger/foreign-seed-at-a-start

**Showed.** A node whose only seed had founded another cluster stopped for good just after a restart, although its own cluster was running. A change of timing in the ledger's tests brought it out.

**Cause.** It looked once for the other replicas. By reading, it may not know them yet at that moment, or they may be starting too.

**Fix.** It looks again two seconds later.

**Test.** `members::a_seed_that_has_founded_another_cluster_does_not_stop_this_one`.
