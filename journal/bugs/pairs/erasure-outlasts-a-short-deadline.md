# pairs/erasure-outlasts-a-short-deadline

**Showed.** With a deadline of 3 s, the last of twelve removals was erased after 7 to 9 s. In a history at a load of 220, 12 of 20 tables were not done after 18 s, though they were finishing one by one.

**Cause.** A round has several steps, each of which is looked at only now and then, and a removal first waits for the round that is under way. None of that shrinks with the deadline.
In the history, no round began for the first five seconds, most likely since a backup had just ended and its hold lasts that long. The ledger also held an election.

**Tried.** [The fence around slow attempts](../saving/slow-attempt-holds-up-an-erasure.md) is not the cause: with it the case still took 6.6 s. Under a `DELETE` every 0.4 s, the longest waits were these, in one run each.

| `erase_within_ms` | 3,000 | 10,000 | 20,000 | 30,000 |
| --- | --- | --- | --- | --- |
| longest wait, s | 9.0 | 12.5 | 20.0 | 25.8 |

A build in which all chores rested a tenth as long held the case in five runs of six. It was not kept. It still misses, and those chores also pace compactions and the trimming of the ledger's log.

**Fix.** Two changes, since neither is enough.

- Each chore that an erasure waits for pauses for at most a 60th of the deadline. Those that also pace compactions, rollups or the ledger's log hurry only while an erasure waits for them. The leader's commands wait for no tick.
- A round was dated when it was scheduled, which is only once the one before it has begun. From version 11 the leader dates it by when it saw its last removal, and ends it early enough to leave its first removal two seconds more.

Under four `DELETE`s a second, on 32 cores at a load of 80, each was done after 1.6 to 1.9 s without a key. With one, whose claims are released too, 28 of 30 took under 3 s, and two 3.1 and 3.2 s.

**Cost.** With a deadline of under a minute, nodes wake more often, and a replica of the ledger has less time to fetch entries before they are erased. Every node needs the setting. The rewriting itself must still fit into the last third, and a backup's hold lasts five seconds.

**Test.** The case, and `erasure::a_deadline_of_three_seconds_is_kept` in the node's `queries`, which also demands that no round begins early.
