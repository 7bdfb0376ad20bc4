# ledger/floor-that-no-voter-holds

**Showed.** In seed 1200087 of the simulation one voter lost its disk, and the ledger never came back, though all nodes were up. That voter had led while a dead one lost
its seat, and the entry that ended the change had reached only a gateway without a vote.

**Cause.** A returning voter leaves out the logs of replicas without a seat, since none of them can lead. The other voter's log still named the old voters too, and the one
that had left was left out, so too few seemed to have answered. The voter then took the gateway's log as its floor after all, which no candidate could reach.

**Fix.** Before it falls back on that, it takes the voters from the best log and the floor from those voters. A log ends a change only once the joint membership is committed,
and from then on every quorum has most of the new voters. A sole voter has no others to ask, and is judged as before.

**Test.** `the_end_of_a_change_that_no_voter_holds_sets_no_floor`, beside [the model](../../returning-voter.md#the-model), which calls the same function.

**Cost.** None.
