# ledger/one-of-two-voters-dies

**Showed.** Of three nodes, one was away for 70 s, a second died, and the first returned. Nothing was served, and `accept-loss` failed.

**Cause.** Two nodes voted, and Raft needs both to change that.

**Fix.** At the operator's word the survivor appends the change to its own log. It is in every quorum, so it has every commit, and its partner can make none.

**Test.** `bare_majority::an_operator_has_one_of_two_voters_go_on_with_the_third_node`, in the ledger's suite `cluster`.

**Cost.** It is the one change of voters that is not joint, so the partner's log does not name it. The model of Raft does not cover it; the simulation does.
