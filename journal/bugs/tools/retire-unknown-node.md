# tools/retire-unknown-node

**Showed.** `retire` of a mistyped id said that the node had left.

**Cause.** Any id that was not a member counted as gone.

**Fix.** Only an id among the ledger's retired nodes does. Any other gets a 400.

**Test.** `commands::only_a_member_that_the_cluster_can_spare_is_retired` in `end_to_end`.

**Cost.** None.
