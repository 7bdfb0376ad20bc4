# regions/votes-never-return-to-a-region

**Found by** an independent check of regions. Its lines of code are those of release 0.6.

broken promise · one fault · P44, P46

**Showed.** Three regions of three sites have two voters each. One region is away for a minute and returns. The voters stay 3, 3 and 0, with `"healthy": true` and no `problems`. The next loss of another region stops the whole ledger, where the documents say that its own producers get a 503. That was so in 2 of 2 runs. A cluster that grows from one region to three keeps all six votes in the first.

**Cause.** crates/ledger/src/rules/voter_set.rs:180 ranks a present voter before any other, so the region only breaks ties. No shape limits a region's votes, and `are_settled` makes the same choice.

**Fix.** Where three regions have workers or voters, shapes with at most two votes in a region come first, and `healthy` goes by the same choice. A dead region keeps one vote of five. Regions of gateways alone do not count.
It waits for version 13, since a gateway of the release before would call such voters unsettled. In a cluster that has grown from one region, commits then cross regions, as they do in one that was founded so. The main job has one region.

**Test.** The case, and `no_region_keeps_half_the_votes_once_there_are_three` among the ledger's unit tests.
