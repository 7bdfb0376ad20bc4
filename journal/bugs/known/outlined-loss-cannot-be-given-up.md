# known/outlined-loss-cannot-be-given-up

**Showed.** Beyond `detailed_batches`, an epoch lost its manifest and five of its eight batches. None could be given up, and the table answered nothing. An independent check of the known issues saw it.

**Cause.** An outline names no batch, so only a whole epoch could be given up. And its manifest was made again only from lists with the very same digest, which a keyed table's stores cannot give even if they have everything.

**Fix.** The loss is the outline's amounts less the batches that are left, in the snapshots that no holder lists. Once every holder has answered and the lists add up, they become the manifest.
No fingerprint verifies them, and `as_of` a snapshot within such an epoch stays refused. A copy that no list has is given up.

**Test.** The case, and `the_lost_batches_of_an_outlined_epoch_are_given_up_and_the_others_kept`.
