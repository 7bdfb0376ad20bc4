# ledger/frozen-through-accept-loss

**Showed.** By reading, and then by a test: a worker that was frozen or cut off while a loss was accepted still took calls when it woke, until its next poll
of the ledger. It could answer a query from forgotten rows, under snapshots that had been given out again, or hand them to a repair.

**Cause.** Only the ledger's own messages showed which history a node had seen.

**Fix.** Every other request ends in the number of losses that its sender knows to be accepted, and is refused by a node that knows another. A node whose replica
and worker disagree on it neither makes nor takes such calls.

**Test.** `forgetting::a_witness_that_has_slept_through_an_accepted_loss_is_asked_nothing`, in the ledger's suite `cluster`. Real processes have only the moment
between waking and the next poll, so there is no case.

**Cost.** Three bytes in each such request, in a cluster that has ever accepted a loss. There, a node with an empty disk takes no call before its first poll.
