# Replicas dropped out of streams all through a bulk load

**Showed.** After a load of history, the first live round took 2,620 B a copy where 2,450 is usual. In a capture of that load, 462 of 2,564 copies were refused as out of their stream. Each was coded again and sent with its page once more. No answer was wrong.

**Cause.** Messages over 16 KiB take turns on the wire, and are coded on several threads, so a stream's second delta often arrived before its first. A replica waited 10 ms for a stream that it did not know, as it must after a restart, and then ended it.
It also gave up after 300 ms on a delta that it had in hand, and that only waited for a core. The streams that were left had no predictions to hand on.

**Fix.** A delta says whether its receiver has answered any of that stream yet, and if not, the receiver waits as for a stream that it knows. A delta that is in hand is waited for up to 5 s.
The same load then had no refusal in 2,220 copies, and its first live round took 2,500 B.

**Tests.** `a_burst_of_deltas_may_overtake_the_first_of_its_stream` and `a_delta_waits_long_only_for_one_that_has_arrived`.
The first failed now and then in `7c508f85`, for [another reason](../ledger/gathered-news-lingers-too.md).
