# ledger/expiry-bars-late-rows

**Open.** What is left of [longer-retention-refuses-late-rows](longer-retention-refuses-late-rows.md), whose second limit is what was tried. The refusal is a clear 410, and nothing that was confirmed is lost. No further fix was built.
Two things are needed, and each is large. The ledger must tell a late batch from the retry of one that has expired, which must stay gone (P33), so it would have to keep every identity for ever, whereas it now frees them.
And a floor would have to be a time for each span of snapshots, whereas stores, epochs, rollups, dictionaries and caches all take a batch below the one floor for expired.
To lower the floor without both would bring expired batches back on some replicas, which is worse than the refusal.

A smaller design was weighed and not built: widen such a batch's times up to the floor, if a filter shows that its producer is new. The batch would outstay its retention by as much as it was late. Tables that expire by row would still hide its rows. And a file that is loaded again under another name would count twice in a view that has folded it.

That design was then tried by hand, by adding a row above the floor to such a batch. All three flaws showed: a row of 90 days outlasted a retention of 60, a table that expires by row dropped it, and the replay of an expired batch raised a view's sum from 11 to 12. Each is worse than the refusal.
Keyed tables at least [no longer refuse more than others](../retention/longer-retention-refuses-late-keys.md), unless their limit has cut a batch.

**Showed.** A batch expired under a retention of 5 seconds, which was then set to 10 years. A new producer's row that was 47 hours late got a 410.

**Cause.** The floor lies just past the newest batch that has expired, and never falls. A batch is refused if all its rows are below it.

**Way out.** A batch that has one row above the floor is taken whole. Or copy the table into a new one with the longer retention.

**Test.** The case, which CI expects to fail.
