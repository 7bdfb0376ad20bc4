# saving/hung-leader-stops-saving

**Showed.** The leader's syncs stopped returning, and nothing was saved anywhere, while the cluster said `healthy`.

**Cause.** Its heartbeats went on, and only syncs that had ended counted as slow.

**Fix.** A replica whose write of the log or the ballot, or whose applying of entries, has taken 5 s is not `caught_up`. As the leader it sends
nothing and denies that it leads, so the usual election follows.

**Test.** `a_leader_whose_disk_hangs_is_replaced_and_is_not_caught_up`, in the ledger's suite `cluster`.

**Cost.** A single sync of over 5 s costs an election.
