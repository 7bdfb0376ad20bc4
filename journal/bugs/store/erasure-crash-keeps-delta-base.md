# store/erasure-crash-keeps-delta-base

**Showed.** A worker was killed after it had marked its shard, and before it had rewritten its bases of deltas. The erasure said `done`, and the deleted name stayed in `delta-bases.1`.

**Cause.** The duty to forget the bases was only in memory, and the next life saw no new erasure.

**Fix.** Each life forgets a shard's bases when it first hears that the table has had an erasure, and reports none as done until the file is rewritten. That also covers an old file of bases that is put back.

**Test.** `erasure::each_life_hears_of_an_erasure_even_if_the_last_has_marked_the_folder`, in the store's suite.

**Cost.** After a restart, the first batch of each producer of such a table travels whole.
