# ledger/only-witnesses-share-an-absent-site

Also the case ledger/two-sites-restored-third-away. It was what remained of [late-witness-is-overruled](late-witness-is-overruled.md).

**Showed.** Two sites were put back from snapshots of their volumes while the third, which had every batch, was away. After 3 s the cluster counted 5 of 20 confirmed batches, and called that complete.

**Cause.** Voters that had restarted together went on without one site of three, so that a power loss which cost a site needed no operator. But in both stories the same nodes answer, from the same disks, and say the same.
Only the absent nodes differ, so no rule can serve in the one and refuse in the other.

**Options.** To answer with a caveat until the absent return would keep service, but a bill would still be wrong, and new batches would be confirmed on a fork. To wait for every member would have any dead worker keep a whole cluster down after each power loss.

**Fix.** Some member of every site must have answered (`consensus/attendance.rs`). The other conditions stay, and nodes are no longer excused for sharing a site. The log, `problems` and every refusal name the nodes that are awaited, and `tallyfold cluster accept-loss`.
One node of the absent site ends the wait too. If it has the true log, the ledger goes on with everything.

**Cost.** A power loss from which a whole site does not return needs an operator. So does the restart of two voters of six at once while a site is down, since those two and that site are a quorum. One restart at a time waits for no site.

**The limit.** If nodes of every site answer, and all of them have been put back or never heard of the later batches, the ledger answers without those, and stops when a node returns that saw them.
The smallest such story has four nodes: two voters go back, the third had lagged, and the only worker is away. That is also a sound cluster after a power loss with one worker dead, which must serve.
`forgetting::no_snapshot_lacks_a_batch_whose_only_observer_is_away` tells it, and is still expected to fail. To excuse no single node would mend it, and would have clusters with one or two members that do not vote wait for any dead worker after a power loss.

**Test.** The case above, and ledger/wait-for-a-site-has-an-end for the operator's steps. `absent_site` in the ledger's suite `cluster`, whose two tests fail without the fix, and a check of the model in `returning/amnesia.rs`.
The simulation's `Relapse` used to leave this story out, and no longer does.

Two tests had expected service without a site: `Blackout` in the simulation, and `a_sound_cluster_returns_from_a_power_loss…` in `forgetting.rs`. Both now check that nothing is answered, for 25 s and a minute, and that the wait is explained.
They then accept the loss, and expect what they did before. `bench --faults` and the history check never restart most voters while a site stays away, and are as they were.
