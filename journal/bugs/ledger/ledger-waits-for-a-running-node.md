# ledger/ledger-waits-for-a-running-node

**Showed.** Simulation seed 2000001 failed once on `d0e13009`, on a busy machine. All nodes had been started, and after 60 s the ledger still waited for n3, or for `accept-loss`. That test had passed in four full runs on this and earlier code. Of six more runs, three passed, and three were stopped after 50 s with no result. Such a build does not replay its seeds exactly.

**Cause.** Not traced. The suspect is `emptied_quorum` in crates/ledger/src/consensus/inquiry.rs, which is new and names nodes that are up.

**Fix.** Open.

**Test.** `a_few_seeds_keep_every_promise`, now and then.
