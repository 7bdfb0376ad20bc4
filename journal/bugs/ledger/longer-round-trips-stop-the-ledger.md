# ledger/longer-round-trips-stop-the-ledger

**Found by** an independent check of the known issues.

broken promise · one fault · P44, P46

**Showed.** Round trips between nine nodes rose from 0 to 400 ms, and no batch was saved for 9.2 s. At 900 ms that took 15.3 s. With six voters and round trips that swung, the case counted 31 restarts of replicas within a minute.

**Cause.** Raft's lease is fixed for an incarnation, so all voters restarted at once to change it, and again as soon as the links recovered. Meanwhile those with the short lease won elections, and could not lead.

**Fix.** A replica's own timeouts follow the new lease at once, which is enough for a follower. Only the leader must restart, and it then campaigns again. The others restart in turn, and begin no election before that. One whose pre-vote was slow measures its links first. A lease is shortened only after a minute, again in turn.
In simulated time, the longest wait of a batch is now 2.5 to 3.3 s at 400 ms, and 4.7 to 7.3 s at 900 ms, of which the measuring and the election take six round trips. After slow links, timeouts stay longer for that minute. The main job never changes its lease.

| also considered | verdict |
| --- | --- |
| A slower clock for the library | It compares instants from the caller's task in linearizable reads, so a mistake could give a stale answer. Not built. |
| A long lease for good | [A split vote and an unseen fault cost seconds.](../../overload.md) |
| Restarts in turn, and nothing else | Up to 8.7 s at 400 ms and 12 s at 900, since followers that had yet to measure were elected. |
| Only the failure detector declines far backers | No better, since the library's own timers then elected them. |

**Test.** The case, and `starved::round_trips_that_rise_or_swing_restart_one_voter_at_a_time` in the ledger's suite `cluster`.
