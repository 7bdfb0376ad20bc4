# ledger/founded-under-slow-clocks

**A [limit](../../../docs/guarantees.md#limits).** No fix is possible that keeps the first half of P33, that no clock makes a batch go early. Take two runs. In one, the clocks are two days slow at the founding and are then put right.
In the other, they are right at the founding and then jump two days ahead, as do those of the producers. Every clock, uptime and row that a node sees is the same in both, so it must act alike.
To expire on time in the first is to expire two days early in the second, in which a batch from before the jump is lost. Only a word from outside tells them apart, and `tallyfold cluster set-time` is that word.

**Showed.** A cluster was founded under clocks that were two days slow, which were then put right. A batch outlasted a retention of 5 s, and would by two days. `/v1/cluster` showed the difference as `clock_gap_s`.

**Cause.** The ledger's time begins at that of the wall clocks, and then advances only with uptime. It follows them backwards, which can only delay an expiry, and never forwards.

**Test.** The case demands what can hold: that `problems` names the gap, and that the batch expires once the time is set.

**What is mended.** The operator's machine is such a word from outside. `cluster init` compares each founding voter's clock with its own, and refuses if one is over a minute behind (the case ledger/init-under-slow-clocks).
To set the ledger's time from that clock unasked would let one fast laptop expire batches early. A gap that arises all the same, as after an outage, is named in `problems` with the command that closes it (`clock_gap` in the stories of `ingest`).
The cluster stays `healthy`, since the next node may still fail.

**The limit.** `cluster up`, a node without seeds and `POST /v1/cluster/init` have no other clock to compare. The case of this name founds by `cluster up` on one slow machine.
