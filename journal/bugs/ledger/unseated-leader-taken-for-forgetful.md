# ledger/unseated-leader-taken-for-forgetful

**Showed.** In `bench --differential 600 --seed 940005`, at a load of up to 285 on 32 cores. The leader and a gateway were paused together, and another leader was elected. 60 ms after the gateway had heard of that one, it said that the former had forgotten entries, and it followed the ledger no further. Nothing was lost and no answer was wrong, but it stayed unready.

**Cause.** A request was first checked against the replica's ballot, and then against its last committed entry. If the successor's entries were applied between the two, the former leader's uncommitted ones seemed to contradict them. This is inferred from the logs and the code: the thread must be held up between two reads, which was not brought about again.

**Fix.** The ballot is read again after the committed entry, and a leader that it has unseated is left to Raft, which turns it away. A checkpoint's transfer is not affected, since a former leader's last entry is never the higher one.

**Test.** `a_leader_that_was_unseated_while_its_request_was_read_has_forgotten_nothing` in `consensus/peers.rs`, which tests the rule and not the race.

**Cost.** None.
