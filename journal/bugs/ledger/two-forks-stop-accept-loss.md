# ledger/two-forks-stop-accept-loss

**Open.** No fix is small enough to be safe. The four could refuse their votes to a log that lacks what they have applied, but a request for a vote
names only the log's last id, which does not show that, and it would hand the ledger to the side that lacks confirmed batches. They could give way to the
true log by themselves, but must then prove that their own entries confirmed nothing, and take back both their state and their witness. Neither was built.
What was tried is the operator's way out, below, which lost nothing in six of six seeds.

**Showed.** An independent check put two of six voters back on old disks, while two more were behind and the last two, which had every confirmed entry,
were cut off (seeds 869763 and 897824). When those returned, one of them led, the four others would not follow it, and `accept-loss` failed at every
gateway. No answer was wrong.

**Cause.** The four are a quorum, and commit entries of their own, if only the testimony that stops the ledger. Raft prefers the log that ends under the
later ballot, which may be the true one. A replica lets no leader cut what it has applied, so that leader commits nothing. `accept-loss` goes to the
leader, which either times out or knows of no loss.

**Way out.** Stop all nodes, keep the `ledger` of one voter that was neither put back nor behind, move all others away, and start them again. No loss need
be accepted. Here the replicas that say `has forgotten entries that n1 has` are the ones to move away: the leader that they name has the true log.

**Relatives.** The same story showed three more things, with other seeds or with the witness away.

- The four still acknowledge the heartbeats of a leader whose entries they refuse, so one that led before it was cut off goes on giving snapshots. If the
  four had [served meanwhile](late-witness-is-overruled.md), those lack the batches that they confirmed, even after the witness has returned.
  That is a wrong answer. Having a replica refuse every append of a leader that it has dissented from ended those snapshots, but then assertions of openraft
  about applied and committed entries failed in the same story. The reason was not found, and the last true log is at stake, so the change was undone.
- With seed 2 of `stopped_fork` the four notice nothing, and append the true log to their own, probably because both sides wrote under one ballot. They go
  on refusing requests, the other two serve and commit, and `accept-loss` says that nothing is forgotten. The way out is the same.
- With seed 2 and the witness away, an assertion of openraft about the leader's vote ended the life of one replica, in a debug build.

**Test.** In `forgetting`, in the ledger's suite `cluster`, `a_ledger_that_has_forked_goes_on_or_accepts_the_loss` and
`a_leader_that_most_voters_will_not_follow_gives_no_snapshot` are expected to fail.
`a_ledger_that_has_forked_loses_nothing_if_only_the_true_one_is_kept` takes the way out.

**Cost.** None.
