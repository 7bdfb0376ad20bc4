# retention/reused-identity-takes-an-older-row

**Showed.** A row outlived its batch, since an `UPDATE` had moved its time. The identity was used again, the row was updated once more, and the retraction of the new batch took it too. The design of the notes had left that open.

**Cause.** A [note](../../retracting-updated-batches.md) had only the identity of its batch.

**Fix.** Open. The case holds if the note of rows that may outlive their batch also has that batch's last time, since one that takes its identity ends later.

**Test.** The case, which is expected to fail.
