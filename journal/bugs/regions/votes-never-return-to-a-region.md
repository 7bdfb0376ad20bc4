# regions/votes-never-return-to-a-region

**Found by** an independent check of regions. Its lines of code are those of release 0.6.

broken promise · one fault · P44, P46

**Showed.** Three regions of three sites have two voters each. One region is away for a minute and returns. The voters stay 3, 3 and 0, with `"healthy": true` and no `problems`. The next loss of another region stops the whole ledger, where the documents say that its own producers get a 503. That was so in 2 of 2 runs. A cluster that grows from one region to three keeps all six votes in the first.

**Cause.** crates/ledger/src/rules/voter_set.rs:180 ranks a present voter before any other, so the region only breaks ties. No shape limits a region's votes, and `are_settled` makes the same choice.

**Fix.** It is open. This has been proposed: With three regions or more, give each shape a limit for regions as for sites, so that none has half the votes. Let `healthy` demand that.

**Test.** The case, which is expected to fail.
