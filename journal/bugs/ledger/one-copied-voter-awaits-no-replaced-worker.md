# ledger/one-copied-voter-awaits-no-replaced-worker

**Found by** the nightly run of this case, which had held before. No release had it.

hang · several faults · P44

**Showed.** The only node without a vote was dead and replaced. All voters crashed, and one's folder was copied to a new disk. The ledger then waited for the dead node. With the case's rounds repeated, that happened at the fourth and at the third.

**Cause.** [A voter on a copied folder](absent-witness-hides-a-confirmed-batch.md) waits until others vouch for it, which they do once they have elected a leader. In the logs only the copy waited, and nobody was elected. By reading, the copy alone had the newest entry, so the others' target was out of their reach.
The first guess was that the previous round's copy had not yet declared itself an original. Its file showed that it had.

**Fix.** Each voter reports whether its folder is a copy. A copy is no more careful than the others if a majority are originals, since those would have gone on without it. The field takes no bytes otherwise, and a voter of 0.6 counts as an original.

**Test.** The case, which is a race. CI has no test of it.
