# overload/flood-of-queries-deposes-the-leader

**Showed.** Some tens of clients that asked the leader with `as_of` made it hand over, and then did the same to its successor. An overloaded run of the full scale had 31 elections.

**Cause.** Raft's timers and messages waited among the queries on the threads for sockets, so a busy leader seemed slow or lost.

**Fix.** Consensus has [a thread of its own](../../consensus-thread.md), which also carries the connections between replicas.

**Test.** The case, and `replicas_hear_each_other_while_their_threads_for_sockets_stand_still`.
