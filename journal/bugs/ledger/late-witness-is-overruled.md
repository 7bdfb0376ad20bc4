# ledger/late-witness-is-overruled

**Showed.** Two voters were put back from older copies while the third lagged, and every node that saw the later batches was paused. After some seconds
the ledger listed 5 of 20 confirmed batches.

**Cause.** A leader that could not vouch for the ledger waited 3 s for all members, and 10 s for most replicas of each partition. Then it answered. The
voters counted among those replicas, though their own disks were the ones in doubt.

**Fix.** Voters that nobody vouches for wait without limit, until most replicas of each partition have answered, and most members that do not vote.
From the second condition only the loss of one node, or of one site among three, is excused. The log, the status and every refusal name the nodes that are
awaited, and `accept-loss` ends the wait. A node answers with the newer of its two witnesses, and one that has a new address is heard when it asks to join.
So is one that joined after the old disks were copied, if it calls while the voters gather.

What is excused [stays open](only-witnesses-share-an-absent-site.md).

**Test.** The case of this name, and ledger/wait-for-witnesses-has-an-end for the operator's steps. In `forgetting`, in the ledger's suite `cluster`: `voters_that_may_have_forgotten_wait_for_their_witnesses_without_limit` and the
three after it, of which two show that a sound cluster does not wait. `a_leader_that_waits_for_absent_workers_is_not_replaced_for_that` demanded service with six of
nine workers dead after a restart of all voters, which is this bug. `waiting_for_absent_workers_costs_no_election` has taken its place.

**Cost.** Availability. If most voters restart together while two replicas of one partition are down, or most other members in more than one site, nothing is
answered until enough return or an operator runs `accept-loss`. Before, the other partitions were served after 10 s. Voters that restart one at a time, and
lives that end and begin within one process, wait for nobody.
