# ledger/returned-site-has-no-vote

**Showed.** A site was frozen for 70 s, a second died, and the first returned. The two that were up served nothing.

**Cause.** The fix of [restart-with-one-voter-down](restart-with-one-voter-down.md) shrank three voters to two, though plain workers were at hand.

**Fix.** Each site of two nodes has [two voters](../../who-votes.md), and keeps one vote of five while it is dead. Three shrink to two only if no other member is alive.

**Test.** `dead_nodes::a_site_that_returns_has_a_vote` and `a_worker_takes_the_vote_of_the_third_voter` in `queries`, and the model `returning::availability`.

**Cost.** With fewer than two nodes in each site, a dead site may still have no vote. Three nodes then [need the operator](one-of-two-voters-dies.md). Four or five wait for a voter if the second site to die had two of the three.
