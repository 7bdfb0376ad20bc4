# ledger/two-forks-stop-accept-loss

**Showed.** An independent check put two of six voters back on old disks, while two more were behind and the last two, which had every confirmed entry,
were cut off (seeds 869763 and 897824). When those returned, one of them led, the four others would not follow it, and `accept-loss` failed at every
gateway. With other seeds, that leader gave snapshots without what the four had confirmed, both sides wrote under one ballot, or an assertion of openraft failed.

**Cause.** The four were a quorum, and asked the witnesses only after they had elected a leader and committed entries of their own. Raft then had two
committed logs, and preferred the one under the later ballot. A replica refused the entries of a leader with the other log, but acknowledged its heartbeats.

**Fix.** The fork is prevented, and one that an operator asks for has a sure winner.

- A restarted voter returns at once only if voters that kept running meet every quorum by themselves. Otherwise it asks the witnesses *before* it votes or follows,
  and stays out until the best log has all that they saw. Old disks thus write nothing, and the ledger goes on unaided when the true log returns.
- A voter that goes on without some replica, or on an operator's word, leaps to a far higher term. A log that returns later wins no election, its leader is
  outvoted at the first heartbeat, and no entry of it has the id of a new one. The wall clock only orders two leaps of which the first was forgotten.
- A replica acknowledges nothing more of a leader that lacks what it has applied, and testifies at once.
- Each tick shows the leader what its sender has seen. The new test found that a replica with the other log could get a snapshot from the leader, and read its own
  state at that number.

**Test.** In `forgetting`, in the ledger's suite `cluster`: `old_disks_write_nothing_and_the_ledger_goes_on_when_the_true_log_returns`,
`old_disks_wait_for_the_true_log_if_every_witness_is_away_with_it`, `a_leader_that_most_voters_will_not_follow_gives_no_snapshot` and
`a_ledger_that_has_forked_stops_and_accepts_the_loss`, each with many seeds.

**Cost.** Two new messages, and about 8 bytes in each tick. After a leap, each term in a message or in the log takes 8 bytes instead of one. After a restart of
most voters, one of them replays its log twice. A failover is one round trip shorter, since a new leader asks nothing.
