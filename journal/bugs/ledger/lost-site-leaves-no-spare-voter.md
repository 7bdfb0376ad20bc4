# benchmarks/lost-site-leaves-no-spare-voter

**Showed.** Two minutes after a site was lost, a voter that was away for 15 s held up every request for up to 16 s.

**Cause.** Dead voters stood by only if the living were a bare majority of an odd number. Of six, the dead kept two votes, so all four others had to answer.

**Fix.** A dead site keeps [one vote of five](../../who-votes.md). The longest wait is then 0.2 s, in a debug build.

**Test.** `dead_nodes::a_lost_site_leaves_a_voter_to_spare` in `queries`, and the model `returning::availability`.

**Cost.** If the dead site restarts only after a second has died, the three voters that are up wait for the operator.
