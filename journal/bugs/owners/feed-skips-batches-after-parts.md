# owners/feed-skips-batches-after-parts

**Found by** an independent check of the write path of keyed tables.

**Showed.** An editor sent 60 batches that lay in two partitions. One partition's workers were then retired in turn, each while the cluster was `healthy`. Their successors had 10 of 61 batches, the old copies were deleted, and queries got a 503 for good. No fault was needed.

**Cause.** The ledger's reader ended a page by the size of its entries with their parts, and then stripped those. The feed weighed the rest, found the page not full, and told the worker that it had every entry. Nothing but a query ever compared a worker's batches with the ledger's.

**Fix.** `first_page` now says where it has cut a page, and the feed cuts there. The other readers of the ledger's pages go on until one is empty, so none infers an end from a weight. Beyond that, [a replica is audited](../../audits.md) before anything rests on its word, which also fills the holes that release 0.6 has left.

**Test.** The case. `feed::a_worker_is_sent_every_batch_with_parts_but_not_where_its_rows_stood` crosses the page's boundary, and the stories in `audits.rs` skip batches on purpose.
