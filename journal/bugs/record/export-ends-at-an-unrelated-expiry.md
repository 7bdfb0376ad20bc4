# record/export-ends-at-an-unrelated-expiry

**Found by.** A lead of an independent check of queries, which was then run.

**Showed.** A cursor over the newest rows broke off when one old batch expired that it did not ask for. A query of two fragments that took 8 s beside steps of a second never ended.

**Cause.** Workers serve only under their newest watermark, and a stream kept the counts of batches with which it began. A stored side of a join kept those and its `erased` too, so workers refused it until the timeout. A stream with windows also lost its list of strays when an expiry or an erasure replaced the directory.

**Fix.** `renew_terms` takes tasks and pieces to the newest watermark if the ledger shows that no row of the plan's region is gone. It serves streams, shuffles and each request for a stored side, which otherwise fails at once. A query does the same between two fragments. An open stream pins its directories.
A hold like a backup's would also save queries that want the expiring rows, but any reader could then break P33.

**Test.** The case, and `a_stream_outlasts_the_expiry_of_other_rows` in the node's `queries`.

**Cost.** A replaced directory's memory stays until its last stream ends.
