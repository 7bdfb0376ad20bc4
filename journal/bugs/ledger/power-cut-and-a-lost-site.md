# ledger/power-cut-and-a-lost-site

**Showed.** After a power loss that one of three sites did not return from, a cluster with three voters stayed down. It did not say why, and `accept-loss` failed.

**Cause.** A voter that has restarted must hear from half of all voters besides itself. That wait came before the inquiry, which alone was announced and could be ended.

**Fix.** Workers are [promoted](../../who-votes.md) until each site has two voters. Where the voters are still odd in number, a majority names those it waits for, and trusts its own disks at the operator's word.

**Test.** `bare_majority::` in the ledger's suite `cluster`, `dead_nodes::promoted_workers_vote_after_a_power_loss` in `queries`, and the case `ledger/power-cut-with-dead-nodes`.

**Cost.** Up to three more replicas of the ledger.
