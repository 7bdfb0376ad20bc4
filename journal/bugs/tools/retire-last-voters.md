# tools/retire-last-voters

**Showed.** Two of three voters could be retired, and the cluster was `healthy` with one copy of the ledger.

**Cause.** The rule asked only that one other node keep the ledger.

**Fix.** A new command of the ledger refuses a retirement that leaves fewer than three nodes that keep the ledger. It is a rule and not a check of the gateway, so that two retirements at once cannot both pass. `healthy` also waits until the seats that can be filled are. Two voters always offer a third seat to a gateway.

**Test.** `commands::only_a_member_that_the_cluster_can_spare_is_retired` in `end_to_end`.

**Cost.** A new variant in the log. A cluster with one voter must get three more before that one can be retired. A cluster that was given only one voter is still called `healthy`.
