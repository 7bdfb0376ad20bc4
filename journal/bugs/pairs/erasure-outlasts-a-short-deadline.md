# pairs/erasure-outlasts-a-short-deadline

**Open.** It needs an `erase_within_ms` of seconds, where the default is a day. `system.erasures` stays true meanwhile.

**Showed.** With a deadline of 3 s, the last of twelve removals was erased after 7 to 9 s. In a history at a load of 220, 12 of 20 tables were not done after 18 s, though they were finishing one by one.

**Cause.** A round has several steps, each of which is looked at only now and then, and a removal first waits for the round that is under way. None of that shrinks with the deadline.
In the history, no round began for the first five seconds, most likely since a backup had just ended and its hold lasts that long. The ledger also held an election.

**Tried.** [The fence around slow attempts](../saving/slow-attempt-holds-up-an-erasure.md) is not the cause: with it the case still took 6.6 s. Under a `DELETE` every 0.4 s, the longest waits were these, in one run each.

| `erase_within_ms` | 3,000 | 10,000 | 20,000 | 30,000 |
| --- | --- | --- | --- | --- |
| longest wait, s | 9.0 | 12.5 | 20.0 | 25.8 |

A build in which all chores rested a tenth as long held the case in five runs of six. It was not kept. It still misses, and those chores also pace compactions and the trimming of the ledger's log.

**Way out.** Give `erase_within_ms` some minutes at least.

**Test.** The case, which CI expects to fail. The history check allows 15 s beyond the deadline, and that is unchanged.
