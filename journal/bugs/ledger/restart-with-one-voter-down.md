# ledger/restart-with-one-voter-down

**Showed.** With one of three voters dead for over a minute, a clean restart of another stopped the cluster.

**Cause.** A restarted voter must hear from both others, and a dead voter kept its seat if there was no heir.

**Fix.** Voters that have been dead for a minute lose their seats if the living are a bare majority, and get them back when they have caught up. Two
voters each need only the other. A restart within that minute still waits, since a voter cannot vouch for its own disk.

**Test.** `with_one_of_three_voters_long_dead_another_may_restart`, in the ledger's suite `cluster`.

**Cost.** If one of the two stops while the third is still away, the third cannot take its place by coming back. Before, it could if it had only been
cut off.
