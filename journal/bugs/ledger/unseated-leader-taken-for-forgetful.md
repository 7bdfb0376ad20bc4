# ledger/unseated-leader-taken-for-forgetful

**Showed.** In `bench --differential 600 --seed 940005`, at a load of up to 285 on 32 cores. The leader and a gateway were paused together, and another leader was elected. 60 ms after the gateway had heard of that one, it said that the former had forgotten entries, and it followed the ledger no further. Nothing was lost and no answer was wrong, but it stayed unready.

**Cause.** A request was first checked against the replica's ballot, and then against its last committed entry. If the successor's entries were applied between the two, the former leader's uncommitted ones seemed to contradict them. The thread must be held up between the two reads. The logs fit that but do not show it; the check below brought it about.

**Fix.** The ballot is read again after the committed entry, and a leader that it has unseated is left to Raft, which turns it away. A checkpoint's transfer is not affected, since a former leader's last entry is never the higher one.

**Test.** `a_leader_that_was_unseated_while_its_request_was_read_has_forgotten_nothing` in `consensus/peers.rs`, which tests the rule and not the race.

**An independent check** held requests between the two reads, by an edit that was not kept. A leader of three voters was cut off from the other two and sent uncommitted entries to a gateway, which held them until it had applied the successor's first entry.

- Without the condition on the ballot, the gateway said "has forgotten" in 12 seeds of 12, and the unit test failed. With the condition it never did, and went on to save batches and to list all that were acknowledged. With neither the condition nor the hold it never did either.
- A ledger that has forgotten is still noticed: the 43 stories of `forgetting`, `damage` and `reseating` pass. Two of `forgetting` fail if `has_forgotten` is always false, so they do reach it.
- Reading found no other way for a stale leader or message to cause a dissent or a stop. Raft awaits the saving of a ballot before it applies anything under it. A life cannot begin while a request holds the last, so ballot and entry are of the same life. A transfer's head is committed, so one that is beyond the replica's holds its landmark. A testimony follows a linearizable read, and is weighed again when it is applied.

**Cost.** None.
