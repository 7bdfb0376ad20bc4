# retention/update-runs-out-of-batches

**Found by.** An independent check of the fixes of transactions.

**Showed.** An `UPDATE` of 3,000 small daily batches was refused for making over 4,096. No release had this.

**Cause.** Once the buffers were full, each day of each chunk became a batch.

**Fix.** See [update-of-a-year-times-out](update-of-a-year-times-out.md).

**Test.** Its case.

**Cost.** None.
