# retention/reused-identity-takes-an-older-row

**Showed.** A row outlived its batch, since an `UPDATE` had moved its time. The identity was used again, the row was updated once more, and the retraction of the new batch took it too. The design of the notes had left that open.

**Cause.** A [note](../../retracting-updated-batches.md) had only the identity of its batch.

**Fix.** If the rows may outlive it, the note also has that batch's last time, which a restore keeps. A batch that takes the identity of an expired one ends later. To compare snapshots instead would have cost each update a lookup, and a restore does not keep their order.

**Test.** The case, and `a_note_names_no_later_batch_with_the_same_identity` in `tallyfold-model`.

**Cost.** Such a producer's name is some 17 bytes longer, and no two origins share one.
