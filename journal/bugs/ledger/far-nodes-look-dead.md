# ledger/far-nodes-look-dead

**Showed.** With close voters and a site of workers alone at a round trip of 1 s, the status said for good that those workers gave no answer. And `tallyfold bench --faults --round-trip-ms 1000 --seed 27` could not start its cluster, since a voter failed `/readyz`, which waited 1 s.

**Cause.** [Timeouts followed only the lease](slow-links-stop-upkeep.md), which knows nothing of workers. And a follower that hears a steady leader never measured its round trips, so it kept the shortest lease, and the shortest timeouts with it.
A voter with an empty log went by the nearest replica, which is in its own site. So its polls timed out at 1 s, and it never took part, in a new cluster or after the loss of its disk.

**Fix.** Surveys and the probes of erasure use `Net::probe`, which goes on listening after its timeout, and waits a second longer for a node whose last answer was slow or late.
A follower whose ticks are late measures its round trips, and stretches its timeouts as if it had the lease that fits them. Its lease and its life stay as they are. A replica with an empty log goes by the median of those that answer.

**Test.** `layout::a_far_site_of_workers_alone_is_not_taken_for_dead` and `layout::a_gateway_that_is_far_from_the_other_voters_finds_their_leader`, in the suite `stories` of `tallyfold-ingest`;
`starved::an_empty_voter_returns_though_only_its_neighbour_is_near` in the ledger's suite `cluster`.
The bench now starts. A debug build had recovered from 19 of its 28 faults when it was stopped for lack of time, so its record was not judged.

**Cost.** No message is added while ticks are on time. A survey waits 2 s, once, for a slow node that falls silent. A gateway learns of a distance by meeting it, so its first status or `/readyz` may still fail.

**Attacked.** An independent reading found nothing. Reads and elections rely on no lease for their safety, the spared lease only lengthens timeouts, and a far node that falls silent is waited for longer just once.
