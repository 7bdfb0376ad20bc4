# pairs/erasure-outlasts-a-short-deadline

**Open.** It needs an `erase_within_ms` of seconds, where the default is a day. `system.erasures` stays true meanwhile.

**Showed.** With a deadline of 3 s, the last of twelve removals was erased after 7 to 9 s. In a history at a load of 220, 12 of 20 tables were not done after 18 s, though they were finishing one by one.

**Cause.** A round has several steps, each of which is looked at only now and then, and a removal first waits for the round that is under way. None of that shrinks with the deadline.
In the history, no round began for the first five seconds, most likely since a backup had just ended and its hold lasts that long. The ledger also held an election.

**Way out.** Give `erase_within_ms` some minutes at least.

**Test.** The case, which CI expects to fail. The history check allows 15 s beyond the deadline, and that is unchanged.
