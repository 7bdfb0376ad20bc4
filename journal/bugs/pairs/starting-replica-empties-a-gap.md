# pairs/starting-replica-empties-a-gap

**Showed.** An independent check of [that fix](retraction-bars-other-districts.md) restarted a node as erasures began. Looks back at a retracted batch's own district then left it out, in place of a 410. No release had this.

**Cause.** A replica that had not yet heard from the ledger knew of no retraction, and so listed no values. The leader took the first list that it got.

**Fix.** Such a replica refuses, and one that does not know a retraction rules out nothing. The leader unites all the lists, and never narrows a gap to no value.

**Test.** The case, and `erasure::a_replica_that_does_not_know_of_a_retraction_rules_out_no_value` in the suite `store`.
