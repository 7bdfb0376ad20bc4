# saving/workers-know-only-seeds

**Showed.** After all three first voters had been replaced, workers that restarted never found the cluster, and logged nothing.

**Cause.** A worker knew no replica of the ledger when it started, and asked only its seeds.

**Fix.** A worker tells the steward when it hears nothing of the ledger, and is sent the list of replicas. That is only for a worker whose folder is of this cluster, since an empty one at that address may be meant for another. A node that has not joined logs every 20 s that no seed answers.

**Test.** `layout::a_worker_whose_seeds_have_all_gone_is_told_where_the_ledger_is` in the ingest crate's `stories`.

**Cost.** One new message. A new or wiped node still needs a seed that exists.
